# An outage of the archive blocked withdrawals from a file, and reads by token

- **Found by:** a model tester.
- **How it showed:** With one enrollment in flight, `patients withdraw --tokens` withdrew nobody on that shard. `ResolvePatients` and `audit access` failed too, without naming the archive.
- **Cause:** Every lookup waited for the shard's last enrollment, whichever patients it named.
- **Fix:** The withdrawal asks only which tokens are unknown, which never waits. Any other lookup waits only if it has a slot that the node does not know to be archived. The error has its cause.
- **Rejected:** Only the bound on slots: it is in memory, so a restart during the outage, or one new patient in the file, would still block the withdrawals.
- **Limit:** After a restart during the outage, lookups that return indexes could still fail for a whole shard. That was [fixed later](restart-in-outage-blocks-lookups.md).
- **Test:** `TestUnarchivedEnrollmentBlocksOnlyItsOwnIndex`, `TestWithdrawalFileAsksForNoIndexFromVersionFive`.
