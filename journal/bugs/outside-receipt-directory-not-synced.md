# The first receipt's directory was not synced

Found by a model tester. A system call trace showed it; no loss was seen.

**Cause.** Only the parent of the last created component was synced.

**Fix.** The parent of each is, and so is the directory of a command's output file.

**Test.** `TestEveryCreatedDirectoryIsSynced`.
