# A `desktop.ini` among receipts stopped the restore of an earlier backup

Found by a model tester. Hospitals send their receipts on removable disks and shares, which add `Thumbs.db`, `@eaDir` or `lost+found`.

**Cause.** The reader skipped only names that start with a period. It was expected to be deleted, so the survey of directories omitted it.

**Fix.** It lists the names of parties and of receipts by their patterns. A receipt outside a party's directory is still refused.

**Test.** `TestReadDirectoryIgnoresForeignEntries`.
