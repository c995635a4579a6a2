# Patient set deltas

## Problem

A round of 3M among 14M patients is a 1.75 MB bitmap. Every replica wrote it three times: to its shard's log, to the decision
group's log, and to the statements, which folded it again every 32 rounds. Each round also made two passes over 112 MB of balances.
At 3M of 140M the set has 6 MB, and a round cost about ten times as much.

All times here are from 32 cores that other work kept at a load average of 40 to 240, so they are high and noisy.
Byte counts do not depend on that.

## Storing the set

| Option | Bytes a round | Result |
| --- | --- | --- |
| The whole set, stored by reference to its log entry | 1.75 MB | Not built: 20 minutes of 150 studies would keep 52 GB on five replicas |
| The whole set, entropy-coded | At least 1.31 MB; 2.8 MB instead of 6 at 140M | Used for sparse blocks without a base |
| Elias-Fano lists of the differences from the previous round | 0.46 MB; 0.74 MB at 140M | Chosen |

Each block takes the shortest of a bitmap, its members and its differences, so a cohort that changes completely is no larger than
before. Elias-Fano is about half a bit for each offset above the entropy, and tests membership without decoding.

The base is the previous *admitted* set, which a shard needs for statements anyway. Denied patients are therefore sent again in
every round, about 0.1 MB. A checkpoint never stores a base, which would undo the gain: the charge log determines it, and
memory only caches it.

**Checking a commit.** Asking the shards would let a failed shard block a round. A cache at the coordinator would be lost with
that node. So the aggregator returns the admitted set, which costs one more transfer and hash, and no write.

**Statements** need one block of every round, and a fold needs the same. One record for each block and round would put 214 small
values through Pebble's compactions. Instead a round is one large value, and 16 rounds are rewritten once as a page for each block.
A fold visits only the changes between rounds. Folding every 128 rounds balances the rewrite of the totals against the bytes that
a statement reads: by estimate 0.6 MB for each such study, about three times as much as before, now spread over many queries.

`BenchmarkRound` in `internal/ledger/state/budget`, 256 rounds with their folds, scaled to all shards on five replicas:

| MB a round | 14M, whole sets | 14M, deltas | 140M, whole sets | 140M, deltas |
| --- | --- | --- | --- | --- |
| Shards' commands | 9.9 | 3.6 | 30.9 | 5.3 |
| Statements | 23.7 | 9.3 | 75.8 | 20.3 |
| Decision group's commands, computed | 9.5 | 0.7 | 29 | 0.8 |

A study of 48,000 patients took a shard 0.32 and 0.33 ms a round, against 0.40 and 0.56 with whole sets.

The table leaves out checkpoints of balances and holds, and Pebble's amplification. At 140M on 78 shards, a round's records are under
16 KiB and do pass through Pebble.

On the production topology, with four studies of 1,000 parameters and 40 rounds, the service wrote 36.2 MB a round before
(one run) and 17.2, 23.6 and 26.0 MB after. One checkpoint of all balances is 560 MB, or 14 MB for each of those rounds.
No run had a violation. All missed the latency limits, and two the admission limit.

## The passes over balances

| Change | Gain by itself |
| --- | --- |
| AVX-512, eight balances at a time | A credit and a debit of one cached block: 80 to 95 µs, down to 30 to 35 |
| A dense refund waits for the next debit, and shares its pass | A debit takes 16.8 ms, and 18.4 ms with the refund. A separate refund took as long as a debit. |
| Vector instructions list a bitmap's set bits, and the coders never load what they just stored | Encoding a sixteenth of a round: 393 to 241 µs. Applying it: 349 to 219 µs. |
| A sparse debit first loads its balances in a short loop | 63 to 75 ns a patient, down to 36 to 48 |
| Huge pages for those two columns only, by `MADV_COLLAPSE` | Further down to 17 to 28 ns |
| A collector target that falls as the columns grow | The service's memory in the runs above: 9,394 to 7,095 MiB, with the same CPU time |

A loop for 64 balances of one policy, without the table lookup, was not clearly faster (22 to 42 µs), and was dropped.
Collapsing the pages costs a node of 14M patients about 0.5 CPU s once, in the background.

**Why 140M costs more.** It is not the shard count. At one patient in 47, every debit and refund misses the cache and, every
eleventh time, the TLB, where a dense pass streams. The old loop overlapped few of those misses.

Applying a round on all shards and five replicas, folds included, takes 0.21 to 0.28 s at 14M, and 1.4 to 1.7 s at 140M
(2.3 to 2.7 s without the two changes for sparse debits). So a sparse round still costs six times a dense one. Removing its misses
needs deferred debits as well: a bitmap of the patients with ample allowance would decide admission, and about 16 rounds would share
one pass. [A later change](large-rounds.md) built that.
