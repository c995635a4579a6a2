# A second restore awaited a replaced node

Found by a model tester. The cluster never served, because `ledger.nodes` still listed that node.

**Cause.** A restored placement has no removed nodes, so the list looked like one that was edited for new machines.

**Fix.** A restore stores the removed nodes in the catalog, so every later backup has them, in any repository.

**Cost.** One key in the catalog.

**Test.** `TestRemovedNodeOutlivesARestoreAndItsRepository`.
