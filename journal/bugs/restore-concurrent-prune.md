# Two overlapping backups left none that could be restored

Found by a model tester. Both exited with 0.

**Cause.** One run deleted a chunk that the other shared with its parent.

**Fix.** A writer holds a shared lock object, under which no chunk is deleted. Nobody waits. A lock that is not renewed for 10 minutes is
revoked, and its holder then deletes its own index, so safety needs no clock.

**Cost.** After an overlap or a crash, a later run frees the space.

**Test.** `TestRepositoryInEachStore` and `TestWriterWhoseLockExpiresLeavesNoIndex`.
