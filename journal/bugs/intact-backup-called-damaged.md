# A restore with bounds called intact backups damaged

- **Found by:** A model tester, in the fix of a [restore from an older backup](restore-hides-older-shard.md).
- **How it showed:** A repository had become the restored ledger's location. The next restore with bounds demanded `--damaged-backup` for each of its backups.
- **Cause:** They have their own key, and every index that did not open counted as a newer, damaged backup.
- **Fix:** Such an index counts only if its ID is later than the end of some group's log.
- **Tests:** `TestBackupAndItsKeyRestoreWithoutTheArchivesKey`, `TestDamagedNewestBackupIsNotPassedOverSilently`
