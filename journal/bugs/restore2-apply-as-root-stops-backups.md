# A restore that root applied stopped the backups

Found by a model tester. The service's user could no longer create or verify a backup.

**Cause.** `restore apply` created `applied/` for root alone.

**Fix.** Root gives what it writes to the owner of `indexes/`.

**Cost.** None.

**Test.** `TestRootWritesObjectsForTheStoresOwner`, which needs root.
