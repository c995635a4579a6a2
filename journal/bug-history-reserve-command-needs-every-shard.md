# `budget reserve` failed for everyone while one shard was down

Found by a model tester. The command exited with 1 after 30 s, although the API denies only the patients of that shard.

**Cause.** It resolved the whole file to indexes first, which needs every shard.

**Fix.** `budget reserve` and `budget commit --unused` send the sorted, distinct tokens, so a repeat is the same request whichever shards are up.

**Cost.** A request has 32 bytes for each patient, and a shard has 3 s to resolve its tokens. A million patients took 4.3 to 4.6 s in place of 2.0 to 2.1 s.
A file of more than 1,048,576 rows is resolved first, each shard by itself, and the rows of a shard that does not answer are denied. That takes 30 s, and such a
request depends on the available shards: a repeat after a shard has failed or returned is a conflict, and needs a new key. `budget commit --unused` with a file of
that size needs the shards of its rows, because it would otherwise charge them.

**Test.** `TestSelectTokenFileNeedsNoShard`, `TestReserveCommandAdmitsHealthyShardDuringOutage` and `TestLargeReservationFileNeedsNoDownShard`.
`TestLargeSelectionDependsOnNoShard` is the expected failure for larger files. A fix needs a call that carries tokens in several requests, and was not tried.
