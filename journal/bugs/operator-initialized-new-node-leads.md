# An added node on which `ledger init` had run acted as a first node

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** `ledger init` accepted a new node whose file lacked `standby = true`, and asked no peer.

**Fix.** The ledger has [an identity](known-ledger-init-repeated.md). An initialized node exits if the ledger has started without it.

**Test.** `TestSecondLedgerOnAddedNodesNeverServes`.
