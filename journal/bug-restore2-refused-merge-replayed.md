# A restore applied a merge that the ledger had refused

Found by a model tester. A merge failed in an outage, and its repetition was refused. A later restore denied the patient for good.

**Cause.** The first call's receipt stayed, and did not show that it was unanswered.

**Fix.** A receipt shows that, and a refusal is a receipt too. A restore omits an unanswered merge that a later refusal or the opposite merge refutes, or that is an hour older than the backup.

**Cost.** One more synced write for each merge. An unanswered merge of a mistyped token that nobody repeated is still applied, because that token looks like a patient of the gap without a receipt.

**Test.** `TestRestoreOmitsRefutedMerges` and `TestOnlyAnUnansweredMergeExpires`.
