# Why the first release could not carry 4 MB rounds

## Problem

The first release was tuned with three replicas and 400 kB models. A consortium runs 4 MB models on the default topology of
`pomona init`: `--replicas 5 --shards 16 --decision-groups 4 --trustees 7`. Every figure here is of commit 47448c2.

`workloads/consortium.json` makes that load fit on one machine by giving each hospital about one client. The service receives the
vectors, patients and log entries of 2,000 clients behind relays. It is spared 2,000 joins and 3,400 masks (0.33 s) in each round, so a
result needs confirming with `ceiling_4mb.json --relays`.

| Load | Machines | Runs | Result |
| --- | --- | --- | --- |
| A third: `consortium_third.json` | One of 32 cores | 3 | Passed, in 21 GiB. A round cost 5.4 s of service CPU, 4.6 s of it in the ledger, and wrote 260 MB. |
| All | One of 32 cores, on three hosts | 7 | **Collapsed without a fault.** 6 to 81% of the rounds were on time. Six runs had violations; the listed ones were reservations of 71 to 89 s. |
| All | 5 ledger nodes of 8 cores, 16 aggregators | 1 | Every round was on time, with 98.7% admitted. Overhead was 1.6 s at p50 and 6.3 s at p99, and transactions took 404 ms at p99. A round cost 4.1 s, 3.1 s of it in the ledger, and wrote 304 MB: over 20 TB a day on each disk. |
| All, with the ledger's disks limited to 125 MiB/s from 33 to 153 s | The same | 1 | **Nothing was released for 90 s, and check 4 had 4,896 violations, of up to 94 s.** Memory reached 70 GB. Leaders handed over 329 times, to disks that were as slow. |

In the run with unlimited disks, one client tried to download each new version. 2,400 of its calls timed out or were refused, and 99
versions were deleted before it had them.

Small calls were slow at low concurrency, because batches waited for timers. On three replicas, `ledger --job hot-keys` with 12 callers
and 12 clients did 301 transactions a second, with a p50 of 40 ms; unreplicated PostgreSQL did 1,700. One caller did 64 a second, for
28 ms of service CPU each.

Past capacity, goodput fell toward zero. These are operations a second, for three nodes on one core and deadlines of 5 s:

| Operation | At capacity | 2 times | 5 times | 10 times |
| --- | --- | --- | --- | --- |
| Transaction | 1,032 | 146 | 0 | 0 |
| Statement read | 1,139 | 603 | 279 | 241 |
| Enrollment of 200 tokens | 1,156 | 315 | 75 | 0, with no recovery in 45 s |
| Round of 3M patients, at 3, 7 and 15 times | 2.7 | 1.9 | 0.1 | 0 |

## Causes

**The ledger spent 3.6% of its CPU time on balances.** On the five machines, about a third went to Pebble's log, flushes, compactions
and table files, and about a fifth to scheduling and wake-ups.

**Retries multiplied the load.** A `ReserveAttempt` passed through four retry loops, a hedge, a throttle and three batchers. It was sent
9 times to nodes that failed after 4 s, and 150 to 281 times to nodes that failed after 50 ms. The hedge, at 3 s, preceded the shard
timeout of 4 s. The coordinator reported `Overloaded` as `Unavailable`, and a duplicate was recognized only after its replication. Lease
renewals, expiries and the clock waited behind megabytes of commands, which is how reservations outlasted 60 s.

## Roofline of one round

The limits are estimates from the machine's measured rates.

| Resource | Necessary work | Limit | Measured |
| --- | --- | --- | --- |
| Disk | One sum, model and patient set on each of five replicas. It omits checkpoints, and that release's 28 MB for statements. | 49 MB | 260 to 304 MB |
| Ledger CPU | TLS, a hash and a write for those bytes, and passes over balances and statements: 0.2 s. A round's share of the small calls, 400 transactions and 460 reads: 0.2 s. | 0.4 s | 3.1 to 4.6 s |
| Aggregator CPU | 480 MB through TLS and TCP, the sum, and passes over 3.7M patients | 0.35 s | 0.8 to 1.0 s |

## Decision

We kept the escrow protocol, and replaced the path that carries it. The journal has an entry for each part:
[admission and retries](overload.md), [small calls](small-calls.md), [transactions](two-commit-transactions.md),
[patient sets](patient-set-deltas.md), [a round's large values](round-data-path.md) and [where they are stored](log-or-blob-store.md).
A change of that depth also needed [cluster versions](cluster-versions.md) and a [comparison of replicas](replica-comparison.md).
