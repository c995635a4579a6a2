# A restore hid salted audit records from hospitals

Found by a model tester. The backup was from cluster version 1.

**Cause.** The restore set a new salt key last, which restricted the whole log.

**Fix.** It restricts the log up to the lost ledger's last separator. **Partly open:** a group that had no record at version 1 gets no
separator, so its salted records look like unsalted ones, and stay restricted. A salted digest is a hash like any other, and an export has
neither the salts nor the cluster version, so the restore's inputs are alike in both cases. Showing unsalted records would let hospitals
find their patients, so it errs towards restricting. Auditors still read them.

**Test.** `TestRestoreRestrictsOnlyWhatTheLostLedgerRestricted`; `TestRestoreOfAnEmptyFirstVersionGroupRestrictsNothing` is expected to
fail.
