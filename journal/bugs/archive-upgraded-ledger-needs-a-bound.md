# No upgraded ledger could be restored without a bound

Found by a model tester, who upgraded a ledger of version 3 and then followed the manual. `backup verify` and `restore prepare` said "the ledger was lost
during its upgrade", however long ago that was.

**Cause.** The restore took the catalog's `is_required` as the end of the upgrade. The writer set it only for a new or restored ledger. Each side had
tests, and none crossed from an upgrade to a restore.

**Options.** Setting the flag once every group has a snapshot is wrong: a group answers without waiting while that snapshot is written, and a new
leader that has applied no mark does so afterwards too. The catalog's leader would have to ask every group. The group itself knows: any leader that has
applied a mark waits, so a snapshot after the first mark has every call that did not.

**Fix.** A snapshot records `precedes_waits`. An upgraded group takes a second one after its first mark, which is incremental. Until then `status` calls
the archive incomplete, and a restore asks for a bound.

**Test.** `TestUpgradedLedgerRestoresWithoutABoundOnceItsArchiveIsComplete`.
