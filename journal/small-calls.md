# The ledger's small calls

## Problem

The ceiling has a fixed load of 2,000 direct transactions, 500 budget reads and 1,800 polls a second. A transaction passed six
queues of 10 ms, and a batch of reservations waited for its slowest shard. The load used here is `workloads/ceiling.json` for 9 s,
with 200,000 patients, cohorts of 5,000, 20 clients and a transaction timeout of 2 s. In so short a run only about a third of the
polls are active.

The profile was flat. Applying commands took 0.5 of 3.5 CPUs. Over half went to events: 2,000 syncs, 12,900 writes and 35,000 context
switches a second. No two entries shared a sync, although the queues' timers were aligned for that purpose. By the profile, an entry
costs about 1.8 ms over its three replicas, whatever it holds.

## Result

Three alternating runs on 8 cores of a machine with a load average of 45 to 95, which makes everything slower and noisier than on an
idle one. "After" includes other work on the transport from the same hours.

| | Before | After |
| --- | --- | --- |
| Fixed load: ledger CPUs | 3.66, 3.34, 3.94 | 2.55, 2.60, 3.02 |
| Fixed load: median, ms | 42, 42, 43 | 38, 36, 36 |
| Fixed load: p99, ms | 64, 64, 76 | 90, 61, 60 |
| Hot keys for 10 s: transactions/s | 10,300, 9,400, 7,900 | 9,900, 7,500, 7,900 |
| Hot keys for 10 s: p99, ms | 93, 108, 123 | 128, 172, 136 |

The aims of half the CPU and a median below 30 ms were missed, and hot keys, which are bound by CPU on 8 cores, gained nothing.

One run of `faults_groups.json` on those cores passed, with a p99 of 153 ms. While one shard was slow, the transactions that did not
touch it had a median of 152 ms, and the others 2.6 s; before, the median of all was 4.5 s. The p99 of the first kind was 2.5 s in the
fault's first 5 s, and at most 242 ms afterwards. The slow nodes hold replicas of other groups too.

## Changes

Unless the table says otherwise, each was measured once.

| Change | Gain by itself |
| --- | --- |
| A batch waits 25 ms in the client, and a barrier then takes it through each step at once. Polls of `ListAttempts` are batched. | CPU 3.86 to 3.38, median 41 to 31 ms, syncs 2,030 to 1,410 a second |
| The response to a commit notice waits for the next write, and settlements leave every 100 ms instead of 50 | Writes 9,000 to 7,700 a second |
| A shard's leader waits up to 2 ms for the other decision group's batch | Shards' entries 370 to 260 a second, about 3% of the CPU, for about 1 ms |
| Huge pages for the heap | 8% of the CPU in each of two pairs of simultaneous runs, and 9 to 13% on hot keys |
| Reads every 40 ms instead of 20, except that a transaction's tokens are resolved at once | Rounds of heartbeats 300 to 150 a second. Its CPU was not isolated. |
| `allow_unfinished` | The slow shard's figures above |

Huge pages have a cost where the first touch of memory is slow. While the heap grows, a fault takes 2 MiB at once, and the runtime
clears each new memtable eagerly, which probably causes the stalls of up to 200 ms in a node's log writes. In five 10 s hot-key runs
the median p99 was 172 ms with huge pages and 115 ms without. A 50 s run had one such stall. On all 32 idle cores, seven runs with
them had p99s of 92 to 160 ms, and one of the earlier code 79. The tail matters more than 8% of the CPU, so **the ledger no longer
uses huge pages**.

## What failed

- **A reservation interval of 20 ms** cut the median by 3 ms, and cost 6% more CPU even together with the longer read interval.
- **Appending at once to only one follower,** and to the other within 15 ms, saved 12% of the writes and no measurable CPU.
- **`GOMAXPROCS=2`** halved the futex calls, saved little or no CPU and raised the latency.
- **A timer slack of 0.5 ms.** The runtime's monitor thread causes nearly half of the context switches, but slowing it saved 1%.
- **Halving the interval until a batch has under 48 calls,** in place of the 2 ms tier, saved 40% of the entries on hot keys. CPU fell
  by 3 to 5% and throughput did not move.
- **A fifth of the queue's interval in place of the 2 ms tier:** 14,400, 12,500 and 12,100 hot-key transactions/s on 32 cores, against
  15,800, 15,100 and 11,200, for 4 to 11% less CPU each.
- **Committing memory ahead of the heap's growth** from a background thread gave hot-key p99s of 92 to 183 ms: no clear gain.

Estimated from profiles and not built: generated Protocol Buffers codecs (5 to 9%, and the audit records must keep their exact bytes),
no results on followers (1 to 2%), and a hash index over the buffered writes (1 to 3%).

## What remains

With cohorts of 3M, on 8 saturated cores, a shard's checkpoint blocked its commands for up to 330 ms while it copied the balances to
new memory. Nearly every batch of transactions touches every shard, so such stalls set the p99.

[The ledger's batches and codecs](ledger-batches.md) continues from here.
