# A restore did not report an added node's lost receipts

Found by a model tester. A withdrawal through a node that was added in the gap was undone without a warning.

**Cause.** Only the nodes of the backup's placement were checked.

**Fix.** `node add` and `node replace` leave a receipt of the new node, with the caller and with the answering node. `prepare` also checks those nodes, and the ones that applied its source, and warns about a backup that precedes cluster version 3.

**Cost.** None.

**Test.** `TestRestoreReportsAnAddedNodeWithoutReceipts`, `TestRestoreReportsAnAddedNodeWithoutTheOperatorsReceipts` and `TestServingNodesIncludeThoseThatTheBackupLacks`.
