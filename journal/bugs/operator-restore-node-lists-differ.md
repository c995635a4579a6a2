# Nodes applied one restore with different lists of nodes

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** Each node computed the first placement from its own configuration, and none compared it with the others.

**Fix.** First nodes [compare a digest](operator-init-second-ledger.md) of their first placement and restore ID before they serve (`ledgeridentity/survey.go`).

**Test.** `TestSecondLedgerOnAddedNodesNeverServes` has differing lists, after `ledger init` and not after a restore.
