# The figures of the third release

This was the performance page of 54517a6. Most of its runs are of version 2. [The current page](../docs/performance.md) has only version 4's.

All figures have TLS, fsync, replication, masks and noise on. They are from AMD EPYC virtual machines on shared hosts, whose speed varies
by up to a factor of two. [Benchmarks](../docs/contributor/benchmarks.md) defines the terms. The [journal](second-release-runs.md) has every run,
and the [first release's figures](first-release-figures.md). The **production topology** is:

    P="--replicas 5 --ledger-nodes 5 --shards 16 --decision-groups 4 --trustees 7"

## The cost of version 3

Medians of three alternating runs on a 32-core machine without other work. The overload jobs ran side by side, on 4 to 8 cores each.
The sections below have the figures of earlier commits.

| Run | Figure | 7ade453 | Version 3 | Its commit |
| --- | --- | --- | --- | --- |
| `consortium_third.json $P` | Service CPU a round | 4.99 s | 5.14 s | 9bf2966 |
| | Direct transactions, p99 | 37 ms | 49 ms | |
| | Service memory | 9,698 MiB | 10,670 MiB | |
| `ledger --job hot-keys --callers 12 --clients 12 --duration 8s` | Transactions a second | 2,303 | 1,366 | 9bf2966 |
| [`compare.py`](#speed) `--mean-row-count 3 --round-count 5`, the dense Python model | CPU a round | 0.51 s | 0.54 s | 9bf2966 |
| `overload --job transactions` | Capacity, a second | 1,312 | 885 | b09877c |
| `overload --job reads`, with one invalid run of each commit | | 1,847 | 1,971 | |
| `overload --job enrollment` | | 756 | 701 | |
| `overload --job downloads` | | 98 | 94 | |
| `overload --job batch-small` | | 6,955 | 6,555 | |
| `overload --job batch-large` | | 3.8 | 1.9 | |

With an aggregator and a leader killed, `transactions` **failed** its memory ratio of 1.5 in two runs of b09877c (1.64 and 1.72), and in one of 7ade453 (1.53).
In one more pair on a busy machine, 5de85c9 had 1.55 and 7ade453 1.33, in a run that generator lag made invalid. Their peaks were alike (1,722 and 1,743 MiB), but version 3 uses less at its lower
capacity (1,111 and 1,315 MiB). The peak lasts about 10 s when the killed node returns, and memory then falls to its earlier level.

In one run of `consortium.json $P --duration 600` at d04b8b3, the trustees were killed 10 s apart, and then all ledger nodes and aggregators at once. Releases stopped for 15.7 s,
and then returned to their full rate: 2,940 of 3,000 rounds were released, with no violation and no reservation beyond 36 s. It **failed** both latency limits, which include that outage.

## Training rounds on one machine

The machine has 32 cores, and also runs the simulated hospitals.

### The consortium

**The consortium's load releases every round on time, and fails both latency criteria.** The table has the three runs of commit 2c2a924. None had a violation.

    bin/pomona-bench run workloads/consortium.json $P

| | Run 1: failed | Run 2: failed | Run 3: failed | To pass | Goal |
| --- | --- | --- | --- | --- | --- |
| Rounds on time, of 600 | 600 | 600 | 600 | 594 | |
| Overhead, p99 | 2.53 s | 1.32 s | 1.24 s | 1 s | 0.4 s |
| Direct transactions, p99 | 733 ms | 152 ms | 142 ms | 100 ms | 25 ms |
| Budget reads, p99 | 217 ms | 115 ms | 116 ms | | 10 ms |
| Service CPU a round | 2.59 s | 2.58 s | 2.55 s | | 1 s |
| Of that, the ledger | 1.66 s | 1.69 s | 1.66 s | | |
| Disk writes a round | 65 MB | 65 MB | 65 MB | | 60 MB |
| Service memory | 12.9 GiB | 12.8 GiB | 12.7 GiB | | 12 GiB |

| Part of a round | Limit | What stands in the way |
| --- | --- | --- |
| Aggregators, 0.87 s | 0.39 s for bare transfers of 480 MB through `crypto/tls` | That package uses no VAES. The rest is the sum, garbage collection and passes over 3.7M patients. |
| Ledger, 1.7 s | 0.4 s, estimated | Most is the round's share of 2,000 transactions and 2,300 reads a second. The profile is flat: system calls, wake-ups and commands applied with cold caches. |
| Disk, 65 MB | 40 MB for two vectors on five replicas | Patient sets, statements, checkpoints, transactions and each sync's padding |
| Latency | | The service and the generator use about 25 of the 32 cores on average, and all of them in bursts. |

These runs have the same code. None violated checks 1 to 7.

| Run | Result |
| --- | --- |
| `consortium.json $P --transaction-clients 60`, twice | Every round on time, at 2.7 and 2.8 CPU s. **Failed** with an overhead of 2.1 and 2.2 s, and transactions at 311 and 351 ms. |
| `consortium.json $P --duration 1200`, beside other work | Every round on time, at 2.7 CPU s and 64 MB. **Failed** with 3.1 s and 311 ms. Memory is **not flat**: it grew from 11.7 to 12.6 GiB in the last 16 minutes. At a smaller scale, [the growth](memory-growth.md) is each node's block cache, which stops at 296 MiB. |
| The same load from 50 studies every 10 s, for 16 minutes, so that statements fold | After folding began, the ledger took 15% more CPU and the disk wrote 73 MB a round. Memory kept growing. **Invalid** for lag, and failed both p99 limits. |
| `consortium_failover.json $P` | At least 99.3% on time in each fault window, with an overhead of 14.4 s against a goal of 4. **Invalid** for lag, and failed both p99 limits. |
| `ceiling.json` | **Invalid**, because the generator fell over 8 s behind: 493 of 900 rounds on time. The first release had 658 to 900, so a regression is not excluded. |
| `ceiling_failover.json`, at a low priority beside other work; a3dddac | **Invalid** likewise: 265 of 1,500 rounds released |

[Single runs of version 3](third-release-runs.md#workloads-of-32-cores) beside other work violated none of checks 1 to 7, but six of eight were **invalid** for lag.

### Against the first release

Medians of three alternating runs of 60 s. The first release's runs waited longer for a busy host, which favors the new figures.

| | `consortium_third.json $P`: 47448c2 | 93475e1 | `uneven.json`: 47448c2 | d338f0d |
| --- | --- | --- | --- | --- |
| Runs that passed | **0** | 3 | **2** | **2** |
| Service CPU a round | 6.60 s | 5.08 s | 0.44 s | 0.44 s |
| Disk writes | 22.1 GiB | 8.0 GiB | 14.2 GiB | 4.1 GiB |
| Service memory | 20.0 GiB | 9.3 GiB | 9.6 GiB | 6.4 GiB |
| Overhead, p99 | 1.38 s | 1.00 s | 1.15 s | 1.32 s |
| Direct transactions, p99 | 398 ms | 154 ms | 124 ms | 103 ms |

One pair of `uneven.json` was invalid for lag, and is left out of its columns. **Its CPU time has not fallen:** a ledger with free cores spends them on latency.
The baseline a2adc53 ran each once. It took 10.0 CPU s a round in the first, which was **invalid** for lag, and stopped releasing rounds in the second.

## Ledger

Three nodes on one 32-core machine, with 4 shards and 2 decision groups. Three alternating runs, of which only the third had a quiet host.
Every balance was right. **All three goals are missed.**

| `pomona-bench ledger`, a second | 47448c2, median | d338f0d: run 1 | Run 2 | Run 3 | Its p99 | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| `--job hot-keys --callers 12 --clients 12 --duration 8s` | 302 | 950 | 827 | 2,555 | 8 ms | 3,400 |
| `--job hot-keys --callers 512 --clients 60 --duration 8s` | 15,225 | 10,914 | 18,657 | 27,921 | 44 ms | 50,000 |
| `--job rounds --rounds 60`, in charges | 55M | 61M | 58M | 75M | 94 ms | 100M |

With commit b162089 on a quiet host, the first row's median was 2,423. PostgreSQL 18.6 ran that job after each run, with fsync and no replication:
1,953 a second at a p99 of 12 ms. Beside the first release, it charged 458,000 patients a second in the rounds job.

Those commits answer a small transaction after two Raft commits, and [version 3](#the-cost-of-version-3) takes four.

Enrolling 14M patients takes 5 to 8 s, and a killed node catches up in 1.2 s. An idle development cluster uses 0.1 cores and 309 MiB, against 0.13 and 301. Commit 137f6ce recorded the idle figures.

## Separate machines

[`pomona-bench fleet`](../docs/contributor/benchmarks.md#on-several-machines) with five replicas, seven trustees and relays, one run each, at commit 7dca5c0 unless another is named.
A round trip takes 2 to 3 ms, and the machines differ in speed and spend their own cores on their network. [Sizing](../docs/sizing.md) lists the clusters. None of these runs had a violation.

| Workload | Ledger machines × cores | On time | Overhead, p99 | Direct, p99 | CPU a round | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `ceiling_4mb.json`, disks at 125 MiB/s | 5 × 4 | 100% | 3.1 s | 469 ms | 3.4 s | **Failed** the direct limit, 250 ms |
| 180 s of it on three sites 40 ms apart, with two machines destroyed and a site cut off | 5 × 4 | 99.7%; 100% in fault windows | 7.5 s | 3.7 s | | **Invalid** for lag; failed both p99 limits |
| A tenth of `tenfold.json` | 5 × 8 | 100% | 4.1 s | | 4.1 s | Passed |
| `thousand_machines.json`, a light load of 150 studies, on 1,000 machines, 840 of them generators; 66f3312 | 20 × 4 | 100% | 1.2 s | 96 ms | 4.1 s | Passed |
| `separate_agents.json`, whose studies start over four periods, with an aggregator killed | 5 × 8 | 100%, also in the fault window | 0.5 s | | 1.42 s | Passed |
| The same with `--separate-agents` | 5 × 8 | Likewise | 0.6 s | | 1.48 s | Passed |
| The same without relays, on 64 aggregator cores instead of 12; a855bfb | 5 × 4 | Likewise | 1.1 s | | 2.9 s | Passed |

The first row also misses the goals of 1.5 s of overhead and 2 CPU s. The full `tenfold.json` has never passed, and was not run on this release.
Four [earlier runs](scale-out.md#2000-separate-agents) with separate agents failed, with fewer cores for generators or aggregators.

| Ledger nodes of 2 cores, with a shard and a decision group each | 5 | 10 | 20 |
| --- | --- | --- | --- |
| Million charges a second, three runs | 36.4, 35.1, 32.4 | 55.8, 55.0, 57.4 | 66.0, 72.4, 71.0 |

For N nodes, four processes each ran `pomona-bench ledger --job rounds --patients 600000 --cohort-size 500000 --callers 2N --rounds 50N`.
**The doublings give 1.6 and 1.3 times the throughput, against a goal of 1.8.**

## Faults

Commit db60594, each run on its own 8-core machine. No run had a violation.

| Workload | Runs passed | On time in the worst fault window | Direct, p99 | Longest reservation |
| --- | --- | --- | --- | --- |
| `faults_replicas.json` | 3 of 3 | 100% | 96 to 141 ms | 32 s |
| `faults_aggregators.json` | 3 of 3 | 98.7% | 49 to 100 ms | 31 s |
| `faults_groups.json` | 3 of 3 | 55%, without one of two decision groups | 98 to 199 ms | 36 s |
| `faults_relays.json --relays` | 1 of 1 | 100% | 45 ms | 31 s |
| 30 minutes of random faults | 1 of 1 | 61%, without one of two decision groups | 144 ms | 37 s |
| `soak.json --soak` | 1 of 1 | | 59 ms | 31 s |

A killed aggregator's reservations ended within 5.5 s, also when a ledger leader failed with it. In the last third of the soak's 3,000 rounds,
memory grew 0.5% and disk use 2.6%; the limit is 3%.

The latest run of each with version 3 shared a 32-core machine with other work. Each passed:

| Workload | Direct, p99 | Commit |
| --- | --- | --- |
| `faults_replicas.json` | 90 ms | 16f1b35 |
| `faults_aggregators.json` | 69 ms | 8e94b26 |
| `faults_groups.json` | 100 ms | 16f1b35 |
| The same with `--seed 119` | 111 ms | c92a3f7 |
| `faults_relays.json --relays` | 203 ms | 16f1b35 |
| 30 minutes of random faults | 205 ms | 8e94b26 |
| `soak.json --soak` | 90 ms | 8e94b26 |

**On a busier machine, [six other runs](third-release-runs.md#faults) of these commits failed** the limit of 250 ms, without a violation.
There the soak also fails its disk criterion, as 7ade453 does, because [the Raft log reaches its bound late](soak-growth.md#version-3).

The simulation passed 100,000 seeds of the ledger's workload (c92a3f7), and 20,000 each of merges and replication (791f59c).

Power loss on two of five machines of 3 cores, and later on all, lost none of 209,711 transactions and 582 models. The longest time without a
release was 17 s.

[Upgrades and a seeded divergence](second-release-runs.md#upgrades-and-divergence) were measured with earlier commits.

## Overload

`pomona-bench overload --job JOB`, one run each of c92a3f7 on 4 or 8 cores of a busy machine. No run had a violation or a reservation beyond 32 s. Every bystander's round was on time.

| Job | Capacity, a second | Lowest goodput at 2, 5 and 10 times capacity | Memory over that at capacity | Recovery | Verdict |
| --- | --- | --- | --- | --- | --- |
| `transactions` | 722 | 117% | 1.15 | 1 s | Passed |
| The same, with an aggregator and a leader killed | 589 | 111% | 1.51 | 1 s | **Failed**; the memory limit is 1.5 |
| `large-transactions` | 13.8 | 84% | 1.02 | 9 s | **Failed**; the limit is 85% |
| `reads` | 2,033 | 129% | 1.22 | 1 s | Passed |
| `statements` | 785 | 97% | 1.21 | 1 s | Passed |
| `enrollment` | 783 | 103% | 1.11 | 6 s | Passed |
| `rounds` | 13.1 | 68% | 1.19 | 6 s | **Failed**; goodput falls as the load rises. db60594 had 84%. |
| `downloads` | 74 | 93% | 1.03 | 4 s | Passed |

Goodput can exceed the measured capacity, because batches grow. Beside `batch-large` the bystanders' transactions had a p99 of 81 ms, and beside `batch-small` 147 ms. Both passed.

With version 2 and `consortium.json` on five ledger machines whose disks write 33 MiB/s, half of its need, **38.8% of rounds were on time, against a goal of 40%.**
Every study released a round, no reservation lasted beyond 38 s, and there was no violation. Two of the five had 15% and 29% steal time.

## Clients and relays

CPU time for one update of 1M parameters, without training. Medians of three runs of ba1ebe9. **Both goals are missed.**

    GOEXPERIMENT=simd go test ./client -run '^$' -bench ClientRound -benchtime 8x -cpu 2 -clients 48 -hospitals 4 -relays 1 -parameters 1000000

| | With a download for each client | With one for the hospital | Its two bare TLS transfers | Goal |
| --- | --- | --- | --- | --- |
| Client | 26.0 ms | 15.1 ms | 6.5 ms | 10 ms |
| Relay | 12.0 ms | 7.7 ms | 7.0 ms | 3 ms |

The client's other time is mostly the model's SHA-256, encoding and masks.

## Python package

All are from a shared 32-core AMD EPYC virtual machine under other load, with `pomona` on `PATH` and the package installed.

### Heart disease

`python examples/heart_experiment.py DIRECTORY` trains a logistic regression with four agents, one for each hospital of the
[UCI Heart Disease data](https://archive.ics.uci.edu/dataset/45/heart+disease) (Janosi, Steinbrunn, Pfisterer and
Detrano; CC BY 4.0). It needs scikit-learn, to reproduce the split of the FLamby benchmark: 486 training and 254 test rows.
Each figure is the unweighted mean of the hospitals' test accuracies over five seeds, at delta 1e-4. Noise cannot be
seeded, so the table has three runs, which commit a3d51ad recorded.

| Feature scaling | Epsilon | Accuracy | Worst seed | FLamby's published result |
| --- | --- | --- | --- | --- |
| Fixed constants | 1 | 0.814, 0.814, 0.817 | 0.802 | |
| Fixed constants | 10 | 0.815, 0.815, 0.818 | 0.800 | |
| Each hospital's statistics, which the accounting does not cover | 1 | 0.736, 0.729, 0.726 | 0.713 | 0.685 |
| The same | 10 | 0.725, 0.724, 0.725 | 0.719 | 0.700 |

The ledger enforces each epsilon as the patients' policy. The settings in `examples/heart_settings.json` are the output of
`python examples/heart_settings.py DIRECTORY`, which cross-validates 120 combinations on the training rows alone. That
search is not charged to the allowance.

### Agreement with a single process

`python -m pytest python -rP -k single_process` runs one round of a 99,073-parameter network, with 400 patients who have
several rows at several hospitals, and subtracts the same sum computed in a plain loop. That sum has norm 290. The
difference has a standard deviation of 0.1851 for each coordinate, where `pomona study plan` states 0.1853, and a component
of 0.09 along the sum. Commit 27e0bee recorded that.

### Speed

`PYTHONPATH=examples python python/benchmarks/compare.py` times `train_model` with its defaults and a real agent, alternately with a
baseline in its fastest mode and batch size. Each figure is the median CPU seconds of 5 to 15 rounds on one thread, with commits 927b9fc to
e187cb4. Identical rounds differ by 30% or more. The dense model has 985,089 parameters. The plain loop computes norms from layer inputs and
output gradients. Against Opacus 1.6.0, each patient has one row.

| Model | Patients | Baseline | Package | Baseline's time | Ratio |
| --- | --- | --- | --- | --- | --- |
| Dense, `--mean-row-count 3` | 1,500 | Plain loop | 0.72 | 0.57 | 1.26 |
| The same | 200,000 | Plain loop | 85 | 71 | 1.19 |
| `cnn` | 1,500 | Opacus | 0.57 | 0.77 | 0.74 |
| `cnn2d` | 1,500 | Opacus | 0.70 | 0.72 | 0.98 |
| `transformer` | 1,500 | Opacus | 0.94 | 0.96 | 0.98 |
| `embedding` | 1,500 | Opacus | 0.040 | 0.101 | 0.40 |

The worst round of 200,000 patients had a ratio of 1.64. Two other runs of the transformer gave 1.08 and 0.87, so that is a tie.
A patient with more than 16 rows is computed alone, as is every patient of a model that is not batched. For these models that takes
0.4 to 6 ms ([measurements](python-traced-batches.md#cost)).

## Secure aggregation

These are of the first release, 47448c2.
One core of a busy AMD EPYC virtual machine, Go 1.26. Each range covers the medians of three runs. The roster has
4 trustees, 5% dropout and `max_dropout` 0.5, which gives degree 26 to 28.
The [vector kernels](../docs/contributor/vector-kernels.md) are `avx512-vaes`.

    GOEXPERIMENT=simd go test ./internal/training/secagg -run '^$' -bench . -benchtime 100ms -count 10 -cpu 1 -v

| | 2,000 clients | 20,000 clients |
| --- | --- | --- |
| Assignment | 1.6 kB | 1.7 kB |
| A client's sealed shares | 1.8 kB | 1.9 kB |
| Prepare request, for each trustee | 0.94 MB | 10 MB |
| Unmasking record | 750 B | 3 kB |
| Seeds revealed | about 4,400 | about 46,000 |
| Aggregator: roster and graph | 5–9 ms | 55–74 ms |
| Aggregator: close | 7–10 ms | 68–69 ms |
| Trustee: prepare | 12–13 ms | 146–155 ms |
| Trustee: reveal | 0.28–0.35 ms | 0.9–1.0 ms |
| Aggregator: reconstruct the seeds | 0.12–0.17 ms | 1.3–1.4 ms |
| Aggregator: unmask 100,000 parameters, divisible among cores | 52–65 ms | 0.48–0.58 s |

A client with 16 neighbors masks 100,000 parameters in 0.29–0.38 ms.

## Backup and restore

One run, recorded in commit f785bc8, whose later backups did not yet read back the objects that they reuse. It had 14 million patients, three nodes and a directory repository, on one 32-core machine that other work kept busy. The
load was one study of 300 patients, and about 4 direct transactions a second of 200,000 patients each.

```sh
go test ./internal/backup -run UnderLoad -v -patient-count 14000000 -shard-count 8
```

| Step | Time | CPU of the command | Uploaded |
| --- | --- | --- | --- |
| First backup, of 470 MB | 1.9 s | 9.2 s | 242 MB |
| The next, 2 s later | 1.1 s | 3.9 s | 18 MB |
| `verify` | 2.6 s | 12.7 s | |
| From `prepare` until every replica has recovered | 14.4 s | | |

The nodes together spend another 2 s of CPU on a backup.
