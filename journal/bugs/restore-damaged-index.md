# One damaged index stopped every later backup

Found by a model tester. `backup list` also hid the intact ones.

**Cause.** Any unreadable index was fatal.

**Fix.** `create` takes the newest intact parent, and tells damage from a wrong key by decrypting a chunk. `list` prints the intact backups,
and then fails.

**Test.** `TestCreateLosesNoGoodBackup`.
