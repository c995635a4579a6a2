# The figures of the first release

The single-machine figures are of commit 24179a7 unless stated, with TLS, fsync, replication, masks and noise on. The load generator shares the machine,
which is one of two types of 32-core AMD EPYC virtual machine on a shared host.

| Machine | [Kernels](../docs/contributor/vector-kernels.md) | Notes |
| --- | --- | --- |
| A | `avx2-vaes` | |
| B | `avx512-vaes` | No saturated run used more than about 85% of its CPUs, and the first touch of memory costs about 10 s a GiB |

## Training rounds

**The ceiling of 150 studies does not pass on one such machine. Two thirds of it does.** At the full load the simulated clients
fall behind their schedule, which makes a run invalid even if every round is on time. [Separate machines](#the-ceiling) avoid that.

Each result is one run on machine B, with the [benchmark's](../docs/contributor/benchmarks.md) default cluster. No run broke any of checks 1 to 7.
[The journal](fault-injection.md#every-workload-at-commit-012515b) has the remaining workloads.

    make build
    bin/pomona-bench run workloads/ceiling.json [--relays]

The copies have fewer studies and last 60 s. They keep all 2,000 transactions and 500 budget reads a second, so each round bears more of them.

| | `ceiling.json`, three runs | With relays | Copy with 100 studies | With 90, and relays | Target |
| --- | --- | --- | --- | --- | --- |
| Passed | **No** | **No** | Yes | Yes | |
| Generator lag, p99 | Over 8, 6.4, 1.5 s | Over 8 s | 130 ms | 149 ms | 250 ms |
| Rounds on time | 658, 900, 900 of 900 | 427 of 900 | 200 of 200 | 180 of 180 | 99% |
| Overhead, p99 | 2.33, 1.62, 1.46 s | 2.55 s | 1.06 s | 1.87 s | 1 s; 2 s to pass |
| `direct_p99_ms` | 144, 101, 102 | 105 | 63 | 66 | 100 |
| Service CPU a released round | 3.39, 2.27, 2.28 s | 2.63 s | 3.05 s | 1.83 s | 1.5 s; 0.5 s with relays |
| Of that: aggregators, trustees, ledger | Last run: 1.41, 0.06, 0.81 s | 0.89, 0.08, 1.66 s | 1.76, 0.08, 1.21 s | 0.45, 0.08, 1.29 s | |
| Generator CPU; relay CPU, a released round | Last run: 3.1 s | 5.7 s; 3.0 s | 3.6 s | 3.8 s; 1.7 s | |
| Service memory | 16.2, 16.5, 16.6 GiB | 13.6 GiB | 13.7 GiB | 11.5 GiB | 16 GiB |

A round sends 778 MB of uploads over the WAN, or 26 MB with relays, which is 29 times fewer. With the 24 MB of models it is 16 times fewer:
without relays, a hospital's simulated clients already share one download.

| Workload | Result |
| --- | --- |
| `uneven.json` | Passes: 99.9% on time, overhead 0.31 s at p50 and 1.08 s at p99, `direct_p99_ms` 116, 10.6 GiB |
| `ceiling_failover.json` | **Overloaded and invalid:** 950 of 1,500 rounds released; 2 to 60% on time in the fault windows. After a fault, replays double a period's requests. The generator reached 65 GB. |
| A copy of it with 60 studies | Passes. Every round that started in a fault window was on time, with a p99 overhead of 8.3 s. Five of 600 rounds were interrupted, and no reservation outlasted its owner by 5 s. |

### Against the baseline

`full_round.json` on machine A, alternating with the `baseline` tag, three runs each and no warm-up. All six passed. Only nine rounds share
the workload's 500 budget reads a second, which are most of the ledger's time. At the median, a round takes 3.1 times less service CPU.
**Disk writes and the generator's lag are higher than the baseline's.**

| | `baseline` | 24179a7 |
| --- | --- | --- |
| Service CPU a round | 24.1, 24.5, 30.2 s | 6.6, 7.9, 10.3 s |
| Of that, aggregators | 7.2, 7.0, 8.9 s | 2.2, 2.7, 3.6 s |
| Overhead, p50 | 0.54, 0.40, 0.41 s | 0.30, 0.28, 0.40 s |
| Overhead, p99 | 1.00, 0.67, 0.72 s | 0.45, 0.50, 0.62 s |
| Service memory | 10.2, 9.5, 9.8 GiB | 7.9, 7.6, 8.2 GiB |
| Disk writes after setup | 0.31, 0.28, 0.31 GB | 1.08, 0.91, 0.79 GB |
| Generator CPU | 177, 175, 200 s | 58, 69, 85 s |
| Generator lag, p99 | 115, 74, 38 ms | 136, 106, 165 ms |
| The virtual CPUs' total wait for the host | 1, 9, 29 s | 3, 17, 44 s |

### Peers

One such round on PostgreSQL 18 and Flower 1.26 costs about 108 CPU s: 35 for the reservation and commit, unreplicated, and 73
for the secure sum, without a network or noise. It is 42 s without Flower's Python Shamir code. Those figures are from another
32-core EPYC virtual machine, and were not measured beside ours.

### Roofline

A round has 1,900 uploads of 404 kB, 3.7M named patients and about 2,700 masks to remove. The limits are estimates for one
core that has its caches and AES units to itself.

| Stage | Work | Limit, s |
| --- | --- | --- |
| Decrypt uploads | 48M AES-GCM blocks; `crypto/tls` has no VAES, and does about 4 GB/s | 0.19 |
| Copy and add them | 770 MB in four passes: socket, read-ahead, TLS, sum; 10 GB/s | 0.31 |
| Calls | 4,000 requests, each a read, a write and a wake-up; 50 µs | 0.20 |
| Decode, check, assign, deny | Four passes over 3.7M patients, three of them random; 2 to 5 ns | 0.05 |
| Unmask | 68M AES blocks | 0.04 |
| Aggregators: direct; with relays | | 0.79; about 0.15 |
| Reserve and settle | Two passes over 3M balances on each of three replicas; 10 ms | 0.06 |
| Logs | Two 1.75 MB sets, a sum and a model, on three replicas and written twice: 26 MB | 0.05 |
| One client: masks, noise, encoding, TLS | 17 × 25,000 AES blocks, 100,000 samples, two transforms; 0.5 ms with AVX-512 | 1.0 for all 2,000 |

| Miss | What stands in the way |
| --- | --- |
| The ceiling on one machine, and its overhead | At the mean rate the generator takes 15.5 CPUs and the service 11.4, which is all that the machine gives. Uploads peak at 1.27 times that rate. |
| 1.5 s a round | The aggregators take 1.8 times their limit. Of an upload, about 125 µs is `crypto/tls`'s AES-GCM, 145 TCP and copies, and 130 HTTP and its handlers; a join adds 100. The rest is per-patient passes, wake-ups and garbage collection. |
| 0.5 s with relays | That is 2.5 CPUs for the whole service. Transactions, reads and polls alone take the ledger about 2.4, mostly in system calls and wake-ups. |
| 16 GiB | Each aggregator and ledger node has about 3 GB, which includes its garbage collector's headroom. The figure adds their separate peaks. |

## Ledger

Three nodes, each with a replica of 4 shards and 2 decision groups. [Benchmarks](../docs/contributor/benchmarks.md#the-ledger-alone) defines the jobs.
Each figure is the median of three runs of commit dd23d8e on machine A, without a warm-up, with their range. Every balance was right.

| `pomona-bench ledger` | Throughput | p50 | p99 | CPU of all nodes |
| --- | --- | --- | --- | --- |
| `--job rounds --rounds 60` | 63.7M charges/s (49.0 to 65.7) | 45 ms | 65 ms (62 to 102) | 0.20 s a round |
| `--job hot-keys` | 25,800 transactions/s (18,200 to 27,000) | 18 ms | 49 ms (47 to 58) | 0.55 ms each |
| `--job hot-keys --cold` | 24,400/s (19,900 to 25,200) | 20 ms | 47 ms (41 to 50.3) | 0.64 ms each |

**The medians meet the goals of 60M charges/s and of a 50 ms p99 for small transactions. The first run of each job missed its goal.**
The jobs are closed loops, and slow down when the virtual CPUs wait for the host. That wait was 99 s in total during the first run of the three
jobs, and 2 s during each of the others. The margins are smaller than the variation between [sets of runs](ledger-batches.md#result).

The rounds job runs one transaction at a
time, as PostgreSQL's does; one earlier run with `--callers 2` on machine B gave 86M charges/s. The hot-key callers share two clients, which
[batch](../docs/contributor/ledger.md#batching) their calls. Callers that each have their own client cost about twice the CPU.

| With 14M patients | Time, in the six runs of the rounds and cold jobs |
| --- | --- |
| Enrolling them | 6.8 s (5.4 to 8.7) |
| From killing a node until its replicas have caught up | 2.1 s (1.8 to 2.4) |

### PostgreSQL

PostgreSQL 18.6 ran the same jobs on machine A, with fsync on and no replication. Its three runs alternated with those of commit 58f592b,
after one untimed run, and the ratios are of those medians. On a busy host they were 133 and 9.9. A round is one set-based
`UPDATE` for each phase on each of 24 partitions, which commit independently, from cohorts that are already in the server. A
hot-key transaction releases its row locks before it waits for the sync.

| Job | Throughput | Latency | CPU | Throughput ratio, 58f592b to PostgreSQL |
| --- | --- | --- | --- | --- |
| Rounds, one a run | 458,000 charges/s (424,000 to 466,000) | 6.5 s | 42 s a round | 125 |
| Hot keys, 12 clients (8, 16 and 24 were slower), 3 s a run | 1,700 transactions/s (1,490 to 1,710) | p99 14 ms | 2.9 ms each | 15.5 |

### Roofline

The limits are estimates from the machine's measured rates: 2 GB/s and 0.22 ms a sync for the disk, about 14 GB/s of memory
traffic for a core, and about 1 ms for each megabyte that is hashed or crosses a TLS connection.

| One round of 3M patients | Amount | Least time | Least CPU |
| --- | --- | --- | --- |
| The set crosses the network | 1.75 MB, 6 hops in sequence and 9 in all | 11 ms | 16 ms |
| Log writes | 4.1 MB on each node, 4 syncs in sequence | 7 ms | 10 ms |
| Hashes of the request and the charges | 3.8 MB in sequence, 8 MB in all | 4 ms | 8 ms |
| Passes over 112 MB of balances | One, and one over 5% of the patients; 4 shards in parallel, 3 replicas | 5 ms | 65 ms |
| Total | | 27 ms, or 110M charges/s | 0.1 s |

A round takes 1.7 times that time, in copies and hand-offs of which none is large, and twice that CPU.

A small transaction takes 2 calls and 4 Raft commits in sequence, and is 7 commands on each of 3 replicas. Under the hot-key
load a commit takes about 4 ms, of which 1.5 ms is the sync on a disk that the three nodes share, and 0.7 ms the application of its batch.

## Scale-out

These runs used [`pomona-bench fleet`](../docs/contributor/benchmarks.md#on-several-machines) on separate virtual machines, with five replicas and
seven trustees unless stated. **Each figure is from one run, unless several are given.** The machines receive about 150 MB/s each (70 to 280 from one sender), spend their
own cores on their network, and differ in speed by up to a factor of two. Transparent huge pages were on.
Only [one overloaded run](#too-few-ledger-nodes) had a violation. A run without a named commit is older than the figures above. [Sizing](../docs/sizing.md) turns these figures into machines.

### The ceiling

Commit 012515b ran both ceiling workloads at their full load with `--relays`. As on one machine, there were three replicas, 4 shards, 2 decision groups and four trustees.
The service had 3 ledger nodes and 3 aggregators of 8 cores, and one machine of 3 cores for the trustees. There were 14 generators.
No machine was more than half busy on average, and the service's processes used 7.5 cores in all, so this is not the smallest cluster that would do.

| | `ceiling.json` | `ceiling_failover.json` | Limit or target |
| --- | --- | --- | --- |
| Pass criteria | **One missed** | All met | |
| Rounds on time | 900 of 900 | 1,492 of 1,500; all outside fault windows | 99% |
| Patients admitted | 100% | 100% | 99% |
| Overhead, p50 and p99 | 0.50 s, 0.81 s | 0.47 s, 0.90 s; p99 1.43 s in fault windows | p99 2 s; target 1 s |
| Direct transactions, 2,000 a second, p99 | **168 ms** | It has none | 100 ms |
| Service CPU for a round | **1.56 s**: ledger 1.00, aggregators 0.48, trustees 0.08 | **1.10 s**, without two processes' time before their kill | Target 0.5 s |
| Service memory, the sum of each process's peak | 14.6 GiB | **17.7 GiB** | Target 16 GiB |
| Relay CPU; generator CPU for a round | 2.4 s; 4.9 s | 2.8 s; 5.3 s | |
| WAN uploads; models for a round | 26 MB; 24 MB | 28 MB; 25 MB | |
| Generator lag, p99 | 3 ms | 7 ms | 250 ms |
| Highest CPU steal of a ledger node; of any other machine | 15%; 6% | 7%; 5% | |

We did not isolate the cause of the transactions' miss. A round trip between these machines takes at least 3 ms, and one ledger node had 15% steal.

The failover run's faults were signals at the workload's times: a shard's leader and an aggregator were killed for 20 s, and a trustee was paused for 30 s.
Every round that started in a fault window was on time. The aggregator died just after a commit, and another released that round 5.4 s later.
Eight of its other rounds were lost uncharged, and their reservations ended within 5.5 s.

Without relays, the uploads alone would need 26 aggregators at 150 MB/s. That was not run.

### 4 MB updates

`ceiling_4mb.json --relays` ran on 10 ledger nodes and 16 aggregators, seven of which also had a trustee, and 80 generators. All had 8 cores.

| | Unchanged, one site | 150 s, three sites 40 ms apart, with faults |
| --- | --- | --- |
| Rounds on time | 1,500 of 1,500 | 734 of 750 |
| Patients admitted | 99.26% | 99.67% |
| Overhead, p50 and p99 | 0.98 s, 2.66 s | 1.72 s, 5.02 s outside the fault windows |
| Direct transactions, 2,000 a second, p99 | 236 ms | 721 ms |
| Service CPU for a round | 7.8 s: ledger 5.3, aggregator 2.3, trustees 0.2 | |
| WAN traffic for a round | 494 MB | 576 MB |
| Pass criteria | All met | Both p99 limits missed: 5 s and 250 ms |

In the second run, a ledger node and an aggregator were destroyed at 35 s. From 75 to 115 s a site was cut off, with two ledger
nodes, two aggregators, two trustees and a tenth of the clients. That left about half of the Raft groups exactly a quorum. Every round that
started within a fault window was on time. Of the 16 that were lost, 15 were in flight at an onset.

In the first run, nearly all missed joins were at one slow aggregator. That version balanced studies by upload rate and not by
a machine's speed, so it kept its share.

### Ten times the consortium

**`tenfold.json --relays` ran once at its full load, and missed all three pass criteria.** A round cost 1.09 times as much as at a tenth
of the load, against a limit of 1.5. The tenth has the same patients, hospitals and duration, on about a tenth of the cores. Both are of commit 7891174.

| | A tenth | Full load | Limit |
| --- | --- | --- | --- |
| Studies of 2,000 and of 20,000 clients | 149 and 1 | 1,495 and 5 | |
| Ledger nodes; shards, decision groups | 9 of 7 cores; 90, 9 | 78 of 8 cores; 78, 78 | |
| Aggregators and generators, of 8 cores | 4 and 11 | 42 and 128 | |
| Trustees' machines | 1 of 3 cores | 7 of 5 cores | |
| Rounds released | 899 of 900 | 8,479 of 9,000 | |
| Rounds on time | 99.9% | **93.7%** | 99% |
| Patients admitted | 99.9% | **93.7%** | 99% |
| Overhead, p50 and p99 | 1.35 s, 4.9995 s | 1.96 s, **21.8 s** | p99 5 s |
| Service CPU for a round | 6.36 s | 6.94 s | 1.5 times the tenth |
| Of that: ledger, aggregator, trustees | 4.45, 1.74, 0.17 s | 4.88, 1.89, 0.17 s | |
| Mean CPU use of ledger, aggregator and generator machines | 50%, 38%, 61% | 57%, 46%, 61% | |
| A ledger node receives; an aggregator | 38; 60 MB/s | 44; 53 MB/s | |
| Generator lag, p99 | 75 ms | 17 ms | 250 ms |
| Enrolling 140M patients; checking the history | 83 s; 28 s | 32 s; 47 s | |

The cause was the balance of the studies, and not the cluster's CPU or network. The aggregators began with 14 to 115 studies each. The eleven
with 57 or more had 567 of the 569 failed attempts, and five of them ran out of descriptors. Studies then moved away as they were released, and
from 160 to 190 s the cluster released 50 rounds a second, which is the full rate.

Studies now [move before their first round](../docs/operator/cluster.md#aggregators-and-trustees). With the same numbers of studies, groups and aggregators on one
machine, the most loaded had 37 studies after 15 s, against 121 without that. **The full load has not been run with this change.** Its overhead
would be near the limit: on the other 31 aggregators, the stages alone took 4.7 s at p99.

The tenth lost the first round of its 20,000-client study to late uploads. At the full load, 28 of those studies' 30 rounds were released.

### Too few ledger nodes

**That tenth collapses on 5 ledger nodes, and does not recover while the load lasts.** Both runs had 50 shards, 25 decision groups, 3 aggregators and 10 generators.

| | Before commit 7891174 | Commit 012515b |
| --- | --- | --- |
| Collapsed after | 150 s | 20 s |
| Rounds on time | 86% | 2.8%; 56 of 900 were released |
| Longest reservation | **65 s** | 43 s |
| Charged rounds that were unreleased at the end | **1** | 0 |
| Violations | **Checks 2, 3 and 4** | None |
| CPU steal of the ledger nodes, mean and highest | 1%, 2% | 5%, 9% |

In the second run, 398 of 491 reservations failed, most because too few shards answered within 4 s. An aggregator repeats a slow reservation, and each
copy is replicated again, which keeps the ledger's network full. [Skipping slots](../docs/contributor/rounds.md#overload) does not apply to these aborts.
A minute after the last round had started, every group was healthy and no reservation remained.

The tenth has not run on 9 nodes with commit 012515b, so we do not know whether the machines or the commit made this collapse earlier.

### 452 machines

This is the largest checked run. **No round has run on 1,000 machines:** in two attempts, starting that many used up the machine time that was available.
It had 40 ledger nodes, 24 aggregators and the coordinator on 2 cores each, and 7 trustees and 380 generators on 1 core each.
The generators ran 38,000 clients and 1,140 relays.

The load was light, so the run tests the machine count and not capacity. It was `ceiling_4mb.json --relays`, changed to 60 s, 1M patients,
50 direct transactions a second of which none is abandoned, and 76 studies of 200,000 patients, 2,000 clients and 400 kB updates.
The ledger had 40 shards and 16 decision groups.

| | Result |
| --- | --- |
| Rounds on time; patients admitted | 152 of 152; 100% |
| Violations; failed requests | None; none |
| Direct transactions, p99 | 182 ms |
| Overhead, p50 and p99 | 0.50 s, **9.6 s, which fails the limit of 5 s** |
| Longest wait for the trustees: a study's first round, its second | 9.1 s, 0.07 s |

That run's trustees verified all 38,000 new keys after the uploads had closed. They now do so while the clients train, and the run has
not been repeated. On one machine, with seven trustees on one core and 1,000 new clients, a first round waited 0.10, 0.09 and 0.14 s for them,
against 5.2, 1.5 and 2.3 s.

### Throughput against machine count

![Throughput against machine count](scale-out.svg)

| Ledger nodes, 2 cores each | 5 | 10 | 20 |
| --- | --- | --- | --- |
| Million charges/s with 20 shards, three runs | 13.3, 16.1, 17.7 | 32.2, 35.2, 36.0 | 61.3, 66.2, 65.3 |
| Gain of the median from the doubling | | 2.19 | 1.86 |
| With one shard for each node | 25.2, 25.0, 26.0 | 41.8, 46.4, 46.4 | The same runs |
| Gain of the median from the doubling | | 1.84 | 1.41 |

A deployment keeps its shard count as it grows, and then each doubling meets the goal of 1.7. **Against a ledger with only as many shards as
nodes, the second doubling misses it.** The likely cause is that every round is a command on every shard.

    pomona-bench ledger --job rounds --patients 600000 --cohort-size 500000 --callers 2N --rounds 25N --config FILE --seed S --start-time T

Four machines each ran that job against a ledger of N nodes, with as many decision groups as shards, for 8 to 23 s. Every balance was right.
Each size used the same 20 machines, so a figure is the mean of four ledgers at 5 nodes, and of two at 10. Single ledgers were within 18%
of it. With 20 shards, the nodes were 80 to 83% busy on average at every size.

| Aggregators, 2 cores each | 2 | 4 | 8 |
| --- | --- | --- | --- |
| Uploads/s that passed, 400 kB each | 600 | 1,200 | 2,400 |
| Patients admitted | 99.7% | 99.6% | 99.0% |
| Overhead, p99 | 0.90 s | 1.07 s | 1.41 s |
| Ledger nodes | 5 | 5 | 10 |

Each aggregator has 15 studies of 200 clients with a 10 s period, and no relays, so it receives 120 MB/s. These are loads that
passed, not maxima. Two aggregators failed at 25 studies each, with their cores saturated at 200 MB/s and 95% admitted. Eight
failed with only 5 ledger nodes, at 98.1% admitted.

### Doubling the ledger under load

`pomona node add` grew the ledger from 5 nodes of 6 cores by 5 of 4 cores, 20 s into a 60 s run with relays and 3 aggregators.
The load was 100 direct transactions a second, and 15 studies of 200 clients and 500,000 of 2M patients, with a 10 s period. It kept the first five
machines 35% busy. The replicas of 25 groups had moved after 4.1 s, and their leaders were balanced when read 10 s later. The run met every pass criterion.

| | Result |
| --- | --- |
| Rounds on time; patients admitted | 90 of 90; 100% |
| Lost charges, other violations, failed requests | None |
| Overhead, p50 and p99 | 0.28 s, 0.60 s |
| Direct transactions, p99 | 95 ms |

### Power loss

Five ledger nodes of 6 cores and two aggregators of 3 ran the load of `faults_replicas.json` for 130 s. Two ledger nodes lost power
for 14 s. Later every machine of the service lost power at once, for 10 s. Unsynced writes were dropped, and the only action
afterwards was to start the processes.

| | Result |
| --- | --- |
| Lost, of 130,144 transactions and 334 released rounds; wrong balances | None; none |
| Outside the fault windows: rounds on time, overhead p99, direct transactions p99 | 100%, 0.66 s, 92 ms |
| Patients admitted | 99.7% |
| Rounds on time while two nodes were down | 100% |
| Rounds on time during the full outage and the 10 s after it | **34%, which fails the workload's 80%** for any fault window |
| From the second restart to the next release | 11 s |
