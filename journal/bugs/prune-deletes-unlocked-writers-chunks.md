# Pruning deleted the chunks of the previous release's running backup

Found when a dropped test scenario was written again.

**Cause.** Pruning spared only writers that hold a lock, and the previous release takes none.

**Fix.** The ID of a writer that takes a lock ends in `0`. Any other writer's chunks stay while its ID is newer than the oldest index, for up to a day.

**Cost.** A failed run of the previous release keeps its space for that long.

**Test.** `checkUnlockedWriterKeepsChunks` in `TestRepositoryInEachStore`.
