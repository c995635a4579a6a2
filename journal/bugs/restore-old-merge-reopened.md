# A restore reopened merges that had finished

Found by a model tester. The person was denied, and exhausted once the merge was repeated.

**Cause.** Any receipt of a duplicate's prior spend reopened its merge, and duplicates were charged the gap.

**Fix.** A value that the duplicate lacks is declared for the kept token, as in a live import. A duplicate of the backup is not charged.

**Test.** `TestRestoreRecordsExcessAndKeepsFinishedMerge` and `TestRestoreKeepsMerges`.
