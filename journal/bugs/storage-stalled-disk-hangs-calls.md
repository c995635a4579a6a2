# One stalled disk made `status` and `node replace` hang

Found by a model tester. After a change of the catalog, a third of these commands failed, although only one node of three had a frozen file system.

**Cause.** The caches of the placement and the policies wrote their files under the mutex that every merge and poll takes.

**Fix.** A cache changes in memory, and one goroutine writes the newest value. Initialization and shutdown wait for it.

**Cost.** A crash can leave the file one change behind, as being down during that change always could.

**Tests.** `TestStalledFileWriteBlocksNoMerge` and `TestStalledWriteBlocksNoSaveAndIsFollowedByNewestRecord`.
