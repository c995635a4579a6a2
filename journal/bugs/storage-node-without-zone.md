# A node without a zone counted as a zone of its own

Found by a model tester. `node add` without `@ZONE` moved a majority of half the groups into one real zone.

**Cause.** The ledger accepted an empty zone beside named ones.

**Fix.** It refuses a new node without a zone if an active node has one, unless it replaces a node and inherits that zone. A known node keeps its own zone
also when it replaces another. It costs nothing.

**Test.** `TestAddedNodeNeedsZoneIfOthersHaveOne`.
