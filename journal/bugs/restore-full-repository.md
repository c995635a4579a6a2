# A full repository never recovered

Found by a model tester. A lower `--keep` deleted nothing, and each failure left its chunks.

**Cause.** Pruning followed only a successful upload.

**Fix.** A failed run prunes after reading the kept backups in full, deletes unused chunks, and tries again if it has deleted a backup.

**Cost.** `restore prepare` still needs free space.

**Test.** `TestCreateLosesNoGoodBackup`.
