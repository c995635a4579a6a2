# A merge during a backup lost the overlap of the person's rounds

Found by a model tester. Three rounds and a merge came between the copies of two shards. The person had spent 2.222, and 1.111 after the restore and the repeated merge.

**Cause.** The duplicate's copy had the rounds as a study's spend, and got no charge of the gap. The kept token got them only as that charge. A merge pairs spend of
the same kind, so it found no overlap.

**Fix.** A duplicate is spared the gap's charge only if the copies of all tokens of its merge have that merge. A second model tester lost the overlap with a third
token that was merged later. So after a merge within an hour of the backup, the copies of all of the person's final tokens must have the last merge.
A third lost it with merges that only the access log had. All of a person's tokens now count as recently merged if the log has a recent call
without a receipt, even if another merge has one. A call's records share its time, so an earlier duplicate that a call logs again is not charged for that.
A model tester showed that a retry has another time, so beside a receipt, a record counts only if the backup has its merge (`TestRetryOfAMergeWithAReceiptMarksNoEarlierDuplicate`).

**Cost.** The duplicate's rounds between the copies count twice: the case now gives 2.778, as for a merge after the backup.
A duplicate whose merge finished in the hour before the backup is charged although it was denied: with a third token, 1.250 for a true 0.556. A smaller margin
would understate spend if the operator's clock is slow, so it stays.

**Tests.** `TestGapChargesADuplicateWhoseKeptTokensBackupPrecedesTheMerge` and `TestGapChargesARecentDuplicateOfAPersonWithALaterMerge`.
`TestGapChargesADuplicateWhoseMergesOnlyTheAccessLogHas`, `TestGapChargesADuplicateIfOnlyALaterMergeHasAReceipt` and
`TestGapDoesNotChargeADuplicateThatALaterMergeLogsAgain` cover the log.
