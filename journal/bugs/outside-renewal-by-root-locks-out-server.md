# A certificate that root renewed became unreadable

Found by a model tester. The renewed file belonged to root with mode 0600, so the server could not start.

**Cause.** The atomic replacement copied the file's mode but not its owner.

**Fix.** `config.WriteSyncedFiles` copies the owner and the group, and fails if it cannot and the owner would lose access.

**Cost.** None.

**Test.** `TestWriteSyncedFileKeepsTheOwner`, which needs root.
