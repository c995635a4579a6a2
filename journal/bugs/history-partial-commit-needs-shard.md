# A partial commit by token needed every shard

Found by a model tester.

**How it showed.** With one shard down, a commit that left out one token of that shard was unavailable until the transaction expired uncharged.

**Cause.** The node resolved the tokens at their shards before it asked the decision group, which knew only indexes.

**Fix.** From cluster version 3, a reservation by token stores 8 bytes of each admitted token's digest with its admitted set, until the decision. A node resolves the tokens of an unavailable shard from those. That adds 8 bytes of log for each patient of such a reservation. A cache on the coordinator would have failed with that node. A transaction that was reserved by index still needs the shard to commit by token.

**Test.** `TestReservedTokensResolveWhileTheirShardIsDown`.
