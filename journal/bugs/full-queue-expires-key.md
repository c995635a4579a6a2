# A transaction that opened while a settlement queue was full failed until it expired

Found by a model tester. A shard returned after missing 200,000 decisions, and every retry of one key was `UNAVAILABLE` for 30 s, and then `STALE`.

**Cause.** The node counted the shard as reachable. The decision group left it out for its full queue, and so fixed fewer shards than a reservation needs.

**Fix.** From cluster version 3, the opening states that number in `min_shard_count`. With fewer, the group opens nothing, and the call can be retried.

**Test.** `TestTransactionOpensOnlyOnceEnoughQueuesHaveRoom`.
