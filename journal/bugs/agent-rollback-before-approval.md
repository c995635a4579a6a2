# A rollback to before an approval reset its used rounds

Found by a model tester. After such a rollback of the data directory, `agent approve --rounds 2` printed "has used 0", and the agent joined 2 more rounds.

**Cause.** A new record did not read the account's count, and then overwrote it.

**Fix.** Every approval starts from the account's count for its hash.

**Test.** `TestRollbackToBeforeTheApprovalRestoresNoUsedRound`.
