# A second restore awaited a replaced node

Found by a model tester. The cluster never served, because `ledger.nodes` still listed that node.

**Cause.** A restored placement has no removed nodes, so the list looked like one that was edited for new machines.

**Fix.** Each backup inherits the removed nodes from the repository's previous index.

**Cost.** A new repository does not know them.

**Test.** `TestRemovedNodeOutlivesARestore`.
