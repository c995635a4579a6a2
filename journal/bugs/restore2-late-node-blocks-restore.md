# A restored cluster never served if one node started empty

Found by a model tester. A node that lost its directory before the first start could not apply again, and the advice to start it empty left the others waiting.

**Cause.** A restore is applied once for each node, and a new ledger awaits all its first nodes.

**Fix.** A node may apply again while all the other first nodes answer that they have never started, unless it is a group's only voter. The advice is corrected.

**Cost.** The operator first deletes the node's `.initialized` file. If two nodes lose their directories, the restore must be prepared again.

**Test.** `TestNodeAppliesAgainOnlyBeforeTheClusterServes`.
