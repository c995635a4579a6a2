# Added nodes formed a second ledger

Found by a model tester. `pomona init` with another `--dir` described three added machines as first nodes. After `ledger init` they served an empty
copy of a shard, and patients spent 193% of their allowance.

**Cause.** A ledger was identified by its deployment alone, and `ledger init` asked no peer.

**Fix.** That of [a repeated `ledger init`](known-ledger-init-repeated.md). First nodes also compare a digest of their first placement, so two
sets of new nodes with overlapping lists cannot both start. It has no further cost.

**Test.** `TestSecondLedgerOnAddedNodesNeverServes`.
