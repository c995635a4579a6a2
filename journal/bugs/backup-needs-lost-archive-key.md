# A backup and its key could not restore a ledger without the archive's key file

- **Found by:** A model tester.
- **How it showed:** `restore prepare` succeeded, and `restore apply` failed with a missing `key_file`, or called the record damaged.
- **Cause:** The result is encrypted with the archive's key, which the backup contains, and no command wrote that key out.
- **Fix:** `restore apply` writes it to a missing `key_file`. It never replaces a file, and says so if that has another key.
- **Tests:** `TestBackupAndItsKeyRestoreWithoutTheArchivesKey`
