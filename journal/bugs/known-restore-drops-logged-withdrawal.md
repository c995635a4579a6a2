# A restore dropped a withdrawal that the access log showed

Found by a model tester. The patient was enrolled in the gap, and was charged after the restore.

**Cause.** The log has only indexes, and those beyond the backup were discarded.

**Fix.** Receipts of enrollments map those indexes to tokens. `prepare` refuses, naming the party, if its receipts and `--withdrawals` have
fewer tokens than the remaining indexes of a shard.

**Cost.** Without the index, the check can only count, so a wrong token on the right shard passes.

**Test.** `TestRestoreUsesOrRefusesLoggedCalls`.
