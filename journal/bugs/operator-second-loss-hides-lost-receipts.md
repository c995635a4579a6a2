# A second restore accepted a node's recreated receipt directory

Found by a model tester. With no backup between two losses, a withdrawal was undone without a warning.

**Cause.** A restored or added node may create its directory in the gap, so any creation time passed for it.

**Fix.** A directory from the first start after `restore apply` or `ledger init` has the time zero, since the node has answered nothing
before. That of an added node must precede the receipt of its addition.

**Test.** `TestSecondRestoreReportsANodesRecreatedReceiptDirectory` and `TestAddedNodesReceiptDirectoryMustPrecedeItsAddition`.
