# An unreadable older backup stopped a restore

- **Found by:** a model tester.
- **How it showed:** `restore prepare` failed on the index of a backup that it did not need.
- **Cause:** The command reads every index, and any error other than damage was fatal.
- **Fix:** Such an error is fatal only while no record and no newer backup has shown whose repository this is. Otherwise the backup is listed with the damaged ones, so a restore that ends before it names it, and needs `--damaged-backup`.
- **Test:** `TestUnreadableOlderBackupBlocksNoRestore`.
