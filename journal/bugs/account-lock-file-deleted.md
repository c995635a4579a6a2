# Deleting an account's lock file let two agents overwrite each other

Found by a model reading the code. With the `.writer` file deleted or replaced during one agent's transaction, a unit test left a corrupt account.

**Cause.** The other agent locked the new file. Its size was 0, so it skipped the steps that keep a preempted holder from writing to the account.

**Fix.** The `.lock` file has the inode number of the `.writer` file for which those steps last ran, and they run for any other. An agent of version 2 takes
no part in this: it is excluded only while it has the same `.lock` file open as the others.

**Test.** `TestHolderOfAnUnlinkedLockFileErasesNothing`.
