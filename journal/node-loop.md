# One loop for all of a node's groups

## Problem

Each replica had six goroutines, and batches were formed by timers in the client and the router. A fifth of the ledger's CPU was
scheduling, and twelve callers got 301 transactions a second at 40 ms each.

One loop now steps all groups. A pass makes one log write, one send to each peer and one wake-up of the apply workers, and what arrives during a
sync is the next batch. Appends that only carry a commit index are dropped, and small appends do not queue behind large ones.

## Steps after the loop

Single runs of 4 to 15 s on 8-core virtual machines, where a round trip through a pipe takes 75 µs. Transactions still took four commits.
The last two columns are of 2,000 transactions a second with the consortium's reads, on five replicas, which nearly saturates the machine;
the rows with a p99 above 100 ms failed that criterion. Two runs of the first row gave 626 and 799 transactions a second, so only large differences count.

| | 12 callers | One caller | Transactions' p99 | Ledger CPU a second |
| --- | --- | --- | --- | --- |
| The loop, with small calls as RPCs | 799/s | 148/s | 118 ms | 8.6 s |
| Small messages written by the loop itself, and segments filled with zeros beforehand | 899/s | 140/s | 101 ms | 7.8 s |
| And 1 ms of timer slack for the runtime's monitor thread | 1,162/s | 151/s | 56 ms | 7.6 s |
| And paced flushes (rejected) | 350/s | 54/s | 97 ms | 8.2 s |

The last column divides a run's whole CPU time, its quiet end included, by its duration. The first release took 7.2 s for the whole
service in a 30 s run, at a p99 of 211 ms. **So batching by load lowered the latency, and did not lower the CPU time.**

The monitor thread was 16% of a lone caller's profile. After each blocking system call it polls every 20 µs, and a virtual machine
takes about that long to set a timer.

## Pacing

Batching by load uses whatever CPU is free, so we expected a bound on the flush rate to save most of it. `experiments/flushpacer.patch` allows
250 flushes a second, and one more for each 16 requests. Three alternating runs on a quiet 32-core machine, against commit 620634c.
All runs of `consortium.json --duration 40` failed both latency criteria, and the first unpaced one was invalid for lag.

| | Unpaced | Paced |
| --- | --- | --- |
| Ledger CPU a round | 2.45, 2.51, 2.51 s | 2.35, 2.31, 2.34 s |
| Transactions' p99 | 701, 359, 502 ms | 562, 470, 728 ms |
| Hot keys, 12 callers | 2,002, 2,096, 2,113/s | 1,302, 1,273, 1,322/s |

It saves 7% and costs waiting callers 38%. The guess was wrong because a busy machine already has few passes; the cost is in the commands.
One later pair of runs of `consortium_third.json --duration 30`, which leaves cores idle, also saved only 8%, and raised the transactions' p99 from 69 to 121 ms.

## Followers that apply once a tick, and huge pages

A transaction takes about 17 µs in the decision group's benchmark, and several times that between other work, with cold caches. No caller waits
for a follower, so it applies every 50 ms. Measured together with huge pages for the heap and less frequent checkpoints, against commit 5951bd6,
in the same way with `--duration 35`. All six runs failed both latency criteria, and five were invalid for lag.

| | Before | After |
| --- | --- | --- |
| Ledger CPU a round | 2.45, 2.42, 2.34 s | 2.17, 2.28, 2.20 s |
| Service memory | 14.1, 13.9, 14.1 GiB | 14.6, 14.6, 14.7 GiB |

The three changes were not measured apart.

## What delays a transaction

A temporary build logged every log write, apply and admission of 10 ms or more during `consortium.json --duration 55`, on a quiet 32-core machine. In two
runs, which failed both latency criteria, the cores were 82 and 85% busy, and transactions had a p50 of 40 and 51 ms and a p99 of 348 and 606 ms.

| Suspect | Evidence, from one run each |
| --- | --- |
| Admission | At most 14 small calls waited |
| The shared disk | With the data in memory, the p99 was 798 ms |
| The kernel's scheduler | With the ledger at a higher priority it was 226 ms, but the generator then lagged by 1.6 s |
| Leaders' apply queues | 2,500 to 3,800 waits of 10 ms or more. A shard's part of a round takes 1.7 ms, but all 80 replicas applied it at once. |
| The client's batches | A call waited up to 40 ms for the previous batch, twice |

So followers now apply on one worker, and get another every 25 ms while entries wait. A batch blocks the next for 4 ms; the runs below had 8.

## Fewer wake-ups

The consortium's small calls alone, with cohorts of 3,000, on a shared 32-core machine; one sample of 3 s each.

| | Ledger cores | Writes a second | Context switches a second |
| --- | --- | --- | --- |
| Datagrams written by a goroutine for each peer | 9.8 | 51,700 | 86,700 |
| Written by the loop, and followers on one worker | 9.1 | 32,000 | 53,600 |

On 8 cores with a quarter of the transactions, two runs each, the first change saved 4% of the ledger's CPU, and the second 1%.

`experiments/inlinepasses.patch` lets the goroutine that brings an event make the pass, which removes half of a commit's hand-offs. On 8 cores it gave
12 callers 0 to 10% more in three pairs of runs, and 512 callers 6 to 9% less in two. Flushing without waiting for the log write in progress gained nothing.

## Pacing whole passes

The first pacer delayed only the replicas' flushes. Datagrams, acknowledgements and heartbeat responses still left at once, and each woke a peer.
A loop that sleeps between passes, and sends once in each, made 8,750 writes a second where the unpaced one made 21,800.
`consortium.json --duration 50` at 2c71b9f, in one series on a 32-core machine. All runs failed both latency criteria.

| Interval | Batch delay | Steal | Ledger CPU a round | Transactions' p50; p99 | Overhead p99 |
| --- | --- | --- | --- | --- | --- |
| None | 40 ms | 8% | 2.07 s | 63; 357 ms | 2.0 s, invalid for lag |
| None | 8 ms | 7% | 2.10 s | 32; 217 ms | 1.6 s |
| 2 ms | 8 ms | 2% | 1.74 s | 43; 244 ms | 1.5 s |
| 4 ms | 8 ms | 7% | 1.71 s | 130; 601 ms | 3.0 s, invalid for lag |
| 4 ms | 8 ms | 0% | 1.47 s | 55; 171 ms | 1.1 s |

A fixed interval of only 1 ms cost 12 waiting callers 42%, and 512 callers 15%. A node cannot tell them from an open load by its rate of passes or by its calls
in progress, which are about equal. The runtime's scheduling delay was 40 to 400 µs under every setting, too noisy to steer by. So the interval follows
the utilization of the cores: none below 45%, and 3 ms from 65%. It is also none when a millisecond already fills a pass.
A ledger with free cores therefore still spends them on latency.

## Short time slices and timer slack, measured again

| | With | Without |
| --- | --- | --- |
| Timer slack: one caller's transactions a second, three runs | 319, 301, 294 | 295, 264, 258 |
| Its service CPU in 4 s | 6.8 s | 8.0 s |
| Slices of 0.5 ms: 12 callers' transactions a second, three runs | 2,328, 2,312, 2,187 | 2,384, 2,253, 2,281 |
| Transactions' p99 in 25 s of `consortium_third.json` on 14 cores; above 100 ms the run failed | 126, 194 ms | 111, 70 ms |

The slack stays. The short slices no longer pay, and are deleted, also from the benchmark's child processes.

## Result, and a long run

Three full runs of `consortium.json` had 1.66 to 1.69 s of ledger CPU a round, where a2a478d had 1.83 to 2.01 on another machine. All failed both latency
criteria, the best with 1.24 s and 142 ms. One run of 50 s came closer, with 0.85 s and 105 ms at 1.86 CPU s. Its build had a batch delay of 8 ms, and
by mistake sent both before and after each log write. The two settings were not compared at the same duration.

Twelve minutes into a long run, Pebble's compactions took 11% of the ledger's CPU, against 2% after one minute. The ledger went from 8.7 to 9.9 cores.
Once, after nine minutes, 220 budget reads exceeded 2 s; we did not find the cause.

## The pacer's end

The pacer followed the machine's utilization, so it did nothing on the idle cores that a cheaper service leaves, and it delayed acknowledgements as well as requests.
With [all leaders on one node](gathered-leaders.md), the router can batch the requests themselves, and the pacer is deleted. The disk's probes went with it: the log's own
writes are the samples, and an empty write follows only an idle second, where there were five a second.
