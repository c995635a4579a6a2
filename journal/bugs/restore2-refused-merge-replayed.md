# A restore applied a merge that the ledger had refused

Found by a model tester. A merge failed in an outage, and its repetition was refused. A later restore denied the patient for good.

**Cause.** The first call's receipt stayed, and did not show that it was unanswered.

**Fix.** A receipt shows that, and a refusal is a receipt too. A restore omits an unanswered merge that a later refusal or the opposite merge refutes, or that is an hour older than the backup.

The library also reads both tokens before it sends a merge, and the receipt shows if that failed. A restore omits such a merge if it knows
one of the tokens from nowhere, unless the access log shows a merge of an unnamed patient. A node's receipt of an API call has the same mark.

**Cost.** Two reads and one more synced write for each merge.

**Test.** `TestRestoreOmitsRefutedMerges`, `TestRestoreOmitsAnUnansweredMergeOfAMistypedToken`,
`TestRestoreOmitsAnUnansweredAPIMergeOfAMistypedToken` and `TestOnlyAnUnansweredMergeExpires`.
