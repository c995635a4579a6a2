# Upgraded nodes refused `node excuse`, and stayed down

Found by a model tester. One node was lost, and the other two were upgraded together.

**Cause.** They served nothing until the catalog had verified their manifest, and the catalog awaited the excuse.

**Fix.** Until the catalog answers, a node accepts an operator's `GetStatus` and `ExcuseNode`.

**Cost.** In that time, nodes with an earlier manifest file accept those two calls from a revoked operator.

**Test.** `TestUpgradedNodesAcceptAnExcuseBeforeTheirManifestIsVerified`.
