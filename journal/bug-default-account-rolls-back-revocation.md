# Without `account_directory`, a revocation rolls back with the data directory

A model tester's lead, reproduced by a test. The manual promised that a revocation survives any rollback of the data directory.

**Cause.** `pomona agent init` sets `account_directory` outside the data directory. A configuration without that key has the account, and so the
revocation's marker, inside it. After a snapshot is restored the approval is in force again. After a file copy is restored, a Go program, which needs no approval, can rejoin.

**Open.** No fix was tried, because no other location is safe. The configuration file is usually in the data directory, the parent may be read-only,
and the user's home differs between the agent and whoever revokes. A new default would also abandon the spend in existing accounts.

**Test.** `TestRevocationSurvivesRollbackWithoutAccountDirectory` is expected to fail.
