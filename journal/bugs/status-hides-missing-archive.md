# `status` was silent about the archive during an unfinished upgrade

- **Found by:** a model tester.
- **How it showed:** With one node down before its turn, `status` did not call the archive incomplete, so the upgrade steps let the operator drop the backups.
- **Cause:** The report skipped the archive below cluster version 4.
- **Fix:** It warns there. The step now also requires that `backup verify` succeeds.
- **Test:** `TestArchiveIsIncompleteBeforeClusterVersionFour`.
