# The tail latency of direct transactions

## Problem

`faults_groups.json` missed its `direct_p99_ms` of 250 with two of three seeds ([fault-injection.md](fault-injection.md)), and
`uneven.json` missed it too. A temporary build logged each slow apply and write, checkpoint, flush and compaction. We aligned
those, `GODEBUG=gctrace=1` and the machine's counters with each cluster of slow transactions.

All runs used 8 of a virtual machine's 32 cores. Other jobs used the same disk, at up to 1.4 GB/s against our 20 to 100 MB/s, and
steal reached 14%. Each configuration ran once, so the counts of events below are better evidence than the p99s.

## Every run of `faults_groups.json`

All but the first passed. Later rows also include other work on the ledger from the same hour.

| Code, each on top of the last | Seed | p50, p99 and maximum, ms | p50 in the last 10 s |
| --- | --- | --- | --- |
| Commit 62fdee5 | 19 | 54, **315**, 667 | 76 |
| Transactions and fsync supervisors in child processes | 19 | 44, 157, 246 | 57 |
| Time slices, memtables, checkpoints, collector, handovers | 19 | 52, 171, 379 | 90 |
| A span for each group's log | 119 | 44, 134, 240 | 68 |
| The throttle widens on success | 19 | 42, 123, 347 | 56 |
| | 119 | 41, 135, 341 | 65 |
| The throttle skips calls that are about to expire | 19 | 42, 123, 203 | 41 |
| | 119 | 39, 101, 178 | 41 |
| | 219 | 36, 84, 167 | 30 |

The aim of 80 ms was missed. The quietest 10 s intervals have a p99 of 58 to 80 ms.

## Causes and changes

The "large load" is `uneven.json` reduced to 80 s on 8 cores: 14M patients, ten cohorts of 3M every 10 s, one model of 800,000
parameters, and 3,000 transactions a second. Its p99 was 260 ms with only the child processes, and then 119, 263, 120, 116 and 106 ms
as the changes were added. Only the first of those runs abandoned transactions, and it had the most steal. In the run with 263 ms,
two nodes' writes twice stalled together for 145 to 246 ms.

| Cause | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| The generator's collections, 140 to 450 ms, delayed the transactions' goroutines. Each fsync of a ledger node also waited for a goroutine there. | They overlapped two of the first run's five stalls | [Child processes](../docs/contributor/benchmarks.md#the-load). The budget readers stay: they have no latency limit, and need the latest round's patients. | 315 to 157 ms, but the first run's worst stall came with 870 MB/s of disk writes |
| After a partition, the client's [retry backlog collapsed](retry-throttle.md#the-backlog-after-a-recovery) | 4,700 reservations had no owner for 30 s. Budget reads scanned their holds, and the generator polled them, for about 0.6 CPUs. | See there | 81 such reservations, and the last column above |
| A woken thread waits for the end of a busy one's 2.8 ms slice | We switched the slice every 0.77 s within one run | Ledger nodes and the harness's children request 0.5 ms | With 16% idle: p90 107 ms by default, 76 with 0.3 ms, 79 with 1 ms. With 22% idle and the proxy: 93, 99 with 0.1 ms, 85 with 0.7 ms. |
| Replicas flushed 64 MiB within 4 ms of each other, and allocating a memtable blocked writes for up to 116 ms | The event log | A random size of 16 to 24 MiB | A flush takes 72 ms instead of 258. Disk writes rose from 8.4 to 9.4 GB on the large load. |
| Every flush overlapped all groups' logs | Compactions rewrote 10 to 23 MB of small entries every 6 s | A span for each group's log | 9.2 to 8.7 GB; the compactions' p90 fell from 89 to 39 ms |
| A ledger node's collection, 30 to 130 ms every 4 s | One overlapped 8 of the large load's 10 worst stalls | 80% instead of 40%, with half the ballast | 36 collections instead of 65, for 0.3 GB more on each node. Nodes with few patients do not grow. |
| The columnar table writer copies each large value | 31 MB allocated for 28 MB of balances | Checkpoints use row tables | 0.2 MB, and 45 ms instead of 69 |
| A shard took its checkpoint buffer's page faults while blocked | Up to 330 ms at the ceiling | The buffer is touched beforehand | Not established: the median was 7 to 8 ms with and without. These runs' heaps had stopped growing. |
| Under overload a node is slow because it leads | 151 handovers in one [scale-out run](scale-out.md). None of these runs had one outside a fault. | Backoff from the third change of leader on | With 400 ms added to whichever node leads: 20 changes in 90 s instead of 64 |

## What failed

- **Starting collections early,** at 40% under a target of 150%, to avoid mark assists. Their CPU time did not fall, probably because
  each new goroutine does a minimum of assist work.
- **Raw system calls in the proxy and the fsync supervisors.** Their share of the profile did not change beyond the noise.
- **Widening the throttle alone.** It needs a first success, which never comes if every call starts just before its deadline.

## Open

- `disk_bytes_written` of `faults_groups.json` rose from 8.3 to 13 GB, probably through the smaller memtables. In a 5 s sample the
  block layer received 71% of what the kernel charged to the nodes. We did not separate the causes.
- A transaction needs four Raft commits in sequence, so a disk stall of 100 ms or more on two replicas still sets the p99.
- After a shard's nodes were killed, one run had a slow second (203 ms) just after the fault window. We did not find its cause.
- `uneven.json` and `ceiling.json` themselves were not run.

## Seed 119 on the second release

One run had a direct p99 of 479 ms, and its history was lost. On 8 cores it did not recur, so we took cores away. One run each:

| Cores | Commit | Direct p99 | Where transactions took over 250 ms |
| --- | --- | --- | --- |
| 8 | 2428b30, e187cb4 | 105, 73 ms | Nowhere in the first; the second was not examined |
| 5 | 620f7cc | 124 ms | Nowhere |
| 4 | e187cb4 | 3,045 ms, **failed** | Only from 216 to 223 s and from 316 to 329 s |

Those intervals directly follow the windows of the killed shard and the partitioned decision group. Replicas then catch up while owners retry,
and the generator polls the outage's transactions. Without spare CPU that outlasts the window's 10 s, and a second or two decide the p99.
A slow host would explain the 479 ms in this way, but we cannot confirm it.
