# `--keep` counted prepared restores

Found by a model tester. With `--keep 4`, three runs of `prepare` cost every backup from before the loss.

**Cause.** Pruning counted every index.

**Fix.** It counts only backups whose index is intact, whose chunks all exist, and which have every group.

**Cost.** Pruning reads the catalog of each kept backup.

**Test.** `TestPruningCountsOnlyCompleteBackups`.
