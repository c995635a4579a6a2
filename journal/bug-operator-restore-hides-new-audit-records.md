# A restore hid salted audit records from hospitals

Found by a model tester. The backup was from cluster version 1.

**Cause.** The restore set a new salt key last, which restricted the whole log.

**Fix.** It restricts the log up to the lost ledger's last separator. **Partly open:** a group that had no record at version 1 gets no
separator, so its salted records look like unsalted ones, and stay restricted.

**Test.** `TestRestoreRestrictsOnlyWhatTheLostLedgerRestricted`; `TestRestoreOfAnEmptyFirstVersionGroupRestrictsNothing` is expected to
fail.
