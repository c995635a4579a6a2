# `budget reserve` failed for everyone while one shard was down

Found by a model tester. The command exited with 1 after 30 s, although the API denies only the patients of that shard.

**Cause.** It resolved the whole file to indexes first, which needs every shard.

**Fix.** `budget reserve` and `budget commit --unused` send the sorted, distinct tokens, so a repeat is the same request whichever shards are up.

**Cost.** A request has 32 bytes for each patient, and a shard has 3 s to resolve its tokens. A million patients took 4.3 to 4.6 s in place of 2.0 to 2.1 s.
A file of more than 1,048,576 distinct tokens is resolved first, each shard by itself, and the rows of a shard that does not answer are denied. That takes 30 s, and such a
request depends on the available shards: a repeat after a shard has failed or returned is a conflict, and needs a new key. `budget commit --unused` with a file of
that size needs the shards of its rows, because it would otherwise charge them.

**Open, for larger files.** The limit counted rows, and now counts distinct tokens. Beyond it, only a shard maps a token to its index, so the request would have to carry
every token. That was tried by lifting the limits of a message and of its tokens, at 9692036, with three nodes and four shards on one busy machine. Each figure is one `budget reserve`.

| Patients | Resolved first | Sent as tokens |
| --- | --- | --- |
| 2 million | 4 s | 9 s |
| 4 million | 10 s | 22 s |
| 8 million | 19 s | 40 s |
| 16 million | 31 s | Refused for the node's memory, after 84 s |

So it doubles every large reservation's time, and fails for files that work today. Several requests would not help, because one node must still hold all tokens, resolve them
within the call's 25 s, and log 8 bytes for each. The change was dropped. The remaining failures are refusals that charge nothing.

**They need the loss of every replica of a shard.** Any replica resolves the tokens that it has, without a quorum, and the command tries each node. With 1.1 million patients, five nodes
and two of a shard's three replicas killed, the repeated `budget reserve` gave the first answer in 11 s, and `budget commit --unused` took 6 s. Without any replica, nothing maps a row to
the stored indexes. A digest of the file in the request would end the conflict, but the command could then not say which of that shard's rows are admitted, and so would have them charged unused.

**Test.** `TestSelectTokenFileNeedsNoShard`, `TestLargeFileOfFewPatientsDependsOnNoShard`, `TestReserveCommandAdmitsHealthyShardDuringOutage` and `TestLargeReservationFileNeedsNoDownShard`.
`TestLargeSelectionDependsOnNoShard` is the expected failure for larger files.
