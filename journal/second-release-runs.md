# The runs behind the second release's figures

Each section ran on its own fresh 32-core AMD EPYC virtual machine (no AVX-512), on a shared host. The two commits alternate,
three runs each, without a warm-up, after `make build`. Cells list runs 1, 2, 3. Each commit runs its own harness.
P is `--replicas 5 --ledger-nodes 5 --shards 16 --decision-groups 4 --trustees 7`.

## A. 47448c2 against fdc6edb

    bin/pomona-bench run workloads/consortium_third.json --duration 60 P    # 47448c2 lacks the file; both read one identical copy
    bin/pomona-bench run workloads/uneven.json --duration 60

No violations. The files' own durations are 90 s and 240 s, so uneven's ledger CPU is not comparable with the full run's 1,750 s.
vCPU wait for the host over both workloads: 47448c2 163, 37, 371 s; fdc6edb 13, 14, 83 s. That difference favours fdc6edb's latencies.

| consortium_third, 60 s | 47448c2 | fdc6edb |
| --- | --- | --- |
| Unmet criteria | none, none, none | none, none, none |
| Rounds released and on time, of 100; admitted | 100; 100% in each | 100; 100% in each |
| Service CPU a round, s | 5.692, 5.380, 4.849 | 5.414, 5.462, 5.374 |
| Ledger CPU, s | 473.4, 457.5, 411.2 | 450.3, 452.5, 443.6 |
| Aggregator CPU, s | 90.8, 77.3, 70.7 | 88.2, 90.3, 90.5 |
| Trustee CPU, s | 4.9, 3.4, 2.8 | 3.1, 3.3, 3.5 |
| Disk writes, MiB | 23,732, 24,162, 25,459 | 8,834, 8,437, 8,023 |
| That total per round, MB | 249, 253, 267 | 93, 88, 84 |
| Service memory, MiB | 21,246, 21,614, 21,595 | 10,768, 10,770, 10,819 |
| Overhead p50, s | 0.443, 0.366, 0.331 | 0.242, 0.246, 0.246 |
| Overhead p99, s | 0.734, 0.564, 0.454 | 0.343, 0.396, 0.518 |
| Direct p99, ms (39,656 transactions in each) | 112.2, 105.1, 72.5 | 35.3, 37.4, 77.8 |
| Budget reads | 39,155, 39,049, 39,065 | 38,987, 39,026, 38,979 |
| Budget read p99, ms | not reported | 16.9, 19.0, 31.0 |
| Generator CPU, s | 224.4, 221.3, 199.6 | 253.4, 252.8, 257.9 |
| Generator lag p99, ms | 5.8, 5.0, 3.8 | 4.8, 4.8, 6.5 |

| uneven, 60 s | 47448c2 | fdc6edb |
| --- | --- | --- |
| Unmet criteria | none, none, **run 3: admission, overhead p99, direct p99** (371 s of vCPU wait) | none, none, none |
| Released, of 1,144 scheduled and 1,127 required | 1,141, 1,142, 1,142 | 1,143, 1,143, 1,143 |
| On time | 0.9991, 1.0000, 0.9973 | 1.0000 in each |
| Admitted | 0.9996, 0.9996, 0.9532 | 1.0000, 0.9999, 1.0000 |
| Service CPU a round, s | 0.447, 0.483, 0.482 | 0.441, 0.452, 0.407 |
| Ledger CPU, s | 416.6, 454.1, 439.3 | 401.9, 411.2, 374.0 |
| Aggregator CPU, s | 84.0, 88.0, 99.4 | 92.8, 95.8, 82.6 |
| Trustee CPU, s | 9.2, 9.8, 11.7 | 9.6, 9.6, 8.7 |
| Disk writes, MiB | 15,203, 14,757, 11,613 | 4,707, 4,503, 4,809 |
| Service memory, MiB | 10,242, 9,887, 9,896 | 6,622, 6,827, 6,544 |
| Overhead p50, s | 0.274, 0.323, 0.503 | 0.231, 0.250, 0.258 |
| Overhead p99, s | 1.132, 1.130, 3.388 | 0.873, 0.995, 0.885 |
| Direct p99, ms (360,195 transactions in each) | 101.3, 125.5, 1,255.2 | 82.4, 117.9, 76.2 |
| Budget reads | 65,878, 65,868, 65,878 | 65,867, 65,867, 65,864 |
| Budget read p99, ms | not reported | 47.3, 64.0, 29.5 |
| Generator CPU, s | 259.3, 278.6, 287.9 | 290.5, 300.5, 261.5 |
| Generator lag p99, ms | 65.5, 67.8, 164.5 | 64.8, 74.8, 48.8 |

## B. 47448c2 against b162089

    bin/pomona-bench ledger --job hot-keys --callers 12 --clients 12 --duration 8s
    bin/pomona-bench ledger --job hot-keys --callers 512 --clients 60 --duration 8s
    bin/pomona-bench ledger --job rounds --rounds 60
    bin/pomona dev up --dir D    # after 3 s, utime + stime of its 9 processes over 10 s, then their VmRSS

PostgreSQL 18.6 then ran the hot-key job for 8 s with 12 clients, with fsync and no replication, releasing its row locks before each sync.

Every job passed its balance check. vCPU wait: 47448c2 **153**, 0.3, 1.1 s; b162089 0.4, 1.1, 9.1 s.

| | 47448c2 | b162089 |
| --- | --- | --- |
| 12 callers: transactions/s | 293.9, 303.8, 301.7 | 2,137, 2,423, 2,431 |
| p50, ms | 40.25, 40.00, 40.00 | 5.50, 5.00, 5.00 |
| p99, ms | 50.50, 42.00, 48.25 | 9.50, 7.75, 8.00 |
| Service CPU, s | 12.54, 8.72, 8.95 | 34.39, 34.52, 34.51 |
| Memory; disk writes, MiB | 544, 566, 553; 33, 36, 34 | 848, 857, 864; 327, 371, 369 |
| 512 callers: transactions/s | 6,769, 16,778, 16,008 | 26,985, 27,001, 24,850 |
| p50, ms | 68.75, 27.50, 28.75 | 17.50, 17.50, 19.00 |
| p99, ms | 179.50, 59.75, 61.50 | 41.75, 47.00, 48.25 |
| Service CPU, s | 72.25, 89.87, 94.62 | 120.24, 124.17, 116.54 |
| Memory; disk writes, MiB | 1,297, 1,807, 1,843; 309, 885, 849 | 1,651, 1,575, 1,638; 1,579, 1,615, 1,473 |
| Rounds: million charges/s | 45.9, 66.0, 64.8 | 72.4, 69.4, 65.4 |
| Timed duration, s | 3.88, 2.70, 2.75 | 2.46, 2.57, 2.73 |
| p50, ms | 60.50, 43.75, 43.50 | 39.50, 41.00, 42.75 |
| p99, ms | 138.50, 63.75, 67.75 | 60.25, 73.00, 63.50 |
| Service CPU, s | 15.84, 10.92, 12.88 | 9.67, 10.23, 10.14 |
| Memory; disk writes, MiB | 5,997, 5,804, 5,934; 4,656, 4,040, 4,357 | 4,022, 3,974, 3,921; 2,995, 2,969, 3,020 |
| Enrollment of 14M; restart, s | 13.6, 5.3, 5.6; 2.97, 1.88, 1.61 | 4.5, 4.7, 4.6; 1.22, 1.19, 1.26 |
| Idle cluster: CPU s in 10 s | 1.68, 1.28, 1.12 | 0.93, 0.98, 0.97 |
| Idle cluster: resident memory, MiB | 292, 357, 292 | 573, 386, 383 |
| PostgreSQL after that run: transactions/s | 1,376, 1,915, 1,979 | 2,106, 1,940, 1,953 |
| PostgreSQL p50; p99, ms (5.0 to 5.2 cores) | 8.2, 5.7, 5.6; 15.7, 11.9, 11.8 | 5.3, 5.6, 5.7; 10.8, 12.3, 11.7 |

All three throughput targets are missed at the median: 2,423/s and 1.24 times PostgreSQL (3,400/s and 2 times);
26,985/s at p99 47 ms (50,000/s at 25 ms); 69.4M charges/s (100M; the two commits' ranges overlap).

## C. a2a478d (values in Raft entries) against 6f5d8a3 (a2a478d with the quorum store)

    bin/pomona-bench run workloads/consortium.json P    # the whole 120 s

**All six runs failed**, on overhead p99 (limit 1 s) and direct p99 (limit 100 ms). Run 1 of a2a478d is also invalid: its generator
lag exceeded 250 ms. No run had a violation. Each released 600 of 600 rounds on time, and had 240,293 direct transactions.

| | a2a478d | Quorum store |
| --- | --- | --- |
| vCPU wait for the host, s | **256**, 17, 5 | 13, 1, 38 |
| Admitted | 0.9992, 1.0000, 1.0000 | 1.0000 in each |
| Overhead p50, s | 0.821, 0.470, 0.471 | 0.448, 0.440, 0.475 |
| Overhead p99, s | 4.789, 1.165, 1.148 | 1.246, 1.157, 1.277 |
| Direct p99, ms | 482.7, 206.5, 367.9 | 244.2, 223.6, 247.7 |
| Budget reads | 76,384, 76,509, 76,489 | 76,514, 76,495, 76,497 |
| Budget read p99, ms | 866.6, 137.7, 140.8 | 166.3, 143.5, 168.4 |
| Join p99, s | 1.630, 0.240, 0.249 | 0.254, 0.246, 0.260 |
| Service CPU a round, s | 2.788, 2.907, 2.825 | 2.911, 2.885, 2.915 |
| Of that, ledger | 1.832, 2.010, 1.942 | 2.023, 2.001, 2.013 |
| Aggregators | 0.927, 0.874, 0.860 | 0.864, 0.861, 0.878 |
| Trustees | 0.029, 0.024, 0.023 | 0.024, 0.023, 0.024 |
| Disk writes a round, MB | 65.9, 67.9, 68.1 | 66.0, 66.9, 66.1 |
| Service memory, MiB | 15,393, 15,042, 15,177 | 15,260, 15,132, 15,134 |
| Generator CPU, s | 1,498.5, 1,438.4, 1,414.1 | 1,423.7, 1,410.4, 1,441.5 |
| Generator lag p99, ms | **3,031**, 63.5, 59.0 | 71.2, 53.8, 69.2 |
| Longest orphan reservation, s | 30.9, 30.6, 31.0 | 30.6, 30.6, 30.7 |
| Unchecked `reveal_after_commit`; `budget_read` | 75, 0, 2; 91, 0, 0 | 8, 0, 0; none |
| Failed requests | 126, 0, 0 | none |

The failed requests were 91 GetBudget and 3 ListAttempts (deadline_exceeded), 31 Join (failed_precondition) and 1 OpenStudy (unknown).
The two designs' ranges overlap for CPU, disk writes, memory and every p99, so these runs show no gain for either.
The service (about 14 CPUs) and the generator (about 12) together use about 26 of the 32 CPUs over the 120 s.

## Differences between the harnesses of 47448c2 and the later commits

From the commit log: the later harness repeats one upload of each attempt while the attempt is open, counts a failed transaction as at
least 10 s, and counts unread evidence as unchecked. The cost of the repeated upload was not isolated. In A, the scheduled round and
transaction counts are equal, and the budget read counts are within 0.5%.

## Fault, overload and simulation runs of db60594

Each ran once, alone on one virtual machine of 8 cores, with transparent huge pages at `madvise`. Under a 10 s load before its run, each machine had
under 1% steal time. The tables have the mean of the whole run, over all cores.

| Run | Verdict | Violations | On time | Worst fault window | Admitted | Overhead p99 s | Direct p99 ms | Longest reservation s | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `faults_aggregators.json --seed 120` | Passed | 0 | 1.000 | 1.000 | 0.9993 | 0.39 | 100 | 30.5 | 9.3 |
| `faults_aggregators.json --seed 20` | Passed | 0 | 1.000 | 0.987 | 0.9996 | 0.36 | 49 | 30.5 | 2.9 |
| `faults_aggregators.json --seed 220` | Passed | 0 | 1.000 | 1.000 | 0.9997 | 0.40 | 59 | 30.5 | 0.8 |
| `faults_groups.json --seed 119` | Passed | 0 | 1.000 | 0.554 | 1.0000 | 0.41 | 98 | 35.6 | 1.4 |
| `faults_groups.json --seed 19` | Passed | 0 | 1.000 | 0.571 | 1.0000 | 0.64 | 165 | 35.4 | 12.6 |
| `faults_groups.json --seed 219` | Passed | 0 | 1.000 | 0.571 | 0.9999 | 0.49 | 199 | 35.5 | 3.1 |
| `faults_replicas.json --seed 118` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.42 | 141 | 32.0 | 7.8 |
| `faults_replicas.json --seed 18` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.37 | 96 | 31.7 | 4.5 |
| `faults_replicas.json --seed 218` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.43 | 129 | 32.1 | 3.8 |
| `full_round.json --cores 8` | Passed | 0 | 1.000 |  | 1.0000 | 0.66 |  | 0.1 | 5.2 |
| Three aggregator kills | Passed | 0 | 1.000 | 1.000 | 0.9990 | 0.57 | 43 | 5.4 | 0.1 |
| The same, with a leader's fault at each | Passed | 0 | 1.000 | 1.000 | 0.9999 | 1.10 | 43 | 5.4 | 0.6 |
| `faults_random.json --random-faults --fault-seed 2044292761` | Passed | 0 | 1.000 | 0.607 | 0.9987 | 0.49 | 144 | 36.6 | 1.7 |
| `faults_relays.json --relays` | Passed | 0 | 1.000 | 1.000 | 0.9969 | 0.22 | 45 | 30.5 | 4.2 |
| `smoke.json` | Passed | 0 | 1.000 |  | 1.0000 | 0.24 | 26 | 0.1 | 0.2 |
| `soak.json --soak` | Passed | 0 | 1.000 |  | 1.0000 | 0.25 | 59 | 30.5 | 10.1 |
| `upgrade.json`, without an upgrade | Passed | 0 | 1.000 |  | 1.0000 | 0.15 | 19 | 0.0 | 2.4 |

- The aggregator kills are the first 130 s of `faults_aggregators.json` without abandoned transactions, so only the killed aggregators' reservations
  count. The second run also kills or pauses a decision leader at each trigger, and has no limit for its fault windows.
- In each `faults_groups.json` run, the three windows of a shard's fault had every round on time. The worst window is the decision group's partition.
- The random run had 41 faults in 30 minutes. It left 6,669 budget reads and 28 cases of `reveal_after_commit` unchecked.
- Soak, by thirds: memory 1.43, 1.55, 1.56 GB; disk 1.41, 2.44, 2.51 GB.

| `overload --job` | Verdict | Violations | Capacity/s | Goodput at 2, 5, 10 times | Bystanders on time | Memory ratio | Recovery s | Longest reservation s | Bystander p99 ms, worst step | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `batch-large` | Passed | 0 |  |  | 1.000 |  |  | 30.5 | 103 | 1.6 |
| `batch-small` | Passed | 0 |  |  | 1.000 |  |  | 30.5 | 126 | 0.5 |
| `downloads` | **Failed**: goodput_fraction at 10 times capacity is 0.4854, expected at least 0.85 | 0 | 67.5 | 1.18, 1.01, 0.49 | 1.000 | 1.04 | 8 | 30.6 | 184 | 4.2 |
| `enrollment` | Passed | 0 | 588.8 | 1.30, 1.30, 1.75 | 1.000 | 1.23 | 2 | 30.7 | 567 | 0.8 |
| `large-transactions` | Passed | 0 | 9.5 | 0.93, 0.98, 0.89 | 1.000 | 1.05 | 9 | 30.7 | 430 | 2.1 |
| `reads` | Passed | 0 | 2,297.7 | 1.28, 1.40, 1.62 | 1.000 | 1.34 | 1 | 30.6 | 159 | 0.8 |
| `rounds` | **Failed**: goodput_fraction at 10 times capacity is 0.837, expected at least 0.85 | 0 | 9.7 | 1.40, 1.21, 0.84 | 1.000 | 1.30 | 6 | 30.7 | 1007 | 0.0 |
| `transactions --kill-aggregator --kill-ledger-leader` | Passed | 0 | 2,297.1 | 1.08, 1.06, 0.86 | 1.000 | 1.35 | 1 | 30.6 | 241 | 0.0 |
| `transactions` | Passed | 0 | 1,138.8 | 1.10, 1.18, 1.25 | 1.000 | 1.15 | 1 | 30.6 | 364 | 0.0 |
| `rounds` again, with CPU profiling, for diagnosis | Passed | 0 | 6.0 | 1.36, 1.12, 0.91 | 1.000 | 1.18 | 5 | 31.4 | 1394 | 2.4 |

**`downloads`** had at most 2% steal time until the step at 10 times, and 12 to 22% throughout that step, while it used 23% of the machine.
That probably explains the failure. The run was not repeated, so a cause in the service is not excluded.

**`rounds`** had no steal time, so the service is the cause. Both runs lose a third or more of their goodput between 2 and 10 times.
The profiled run's ledger used 53 CPU s in each step, and no single function explains the loss:

| Profiled run | 2 times | 10 times |
| --- | --- | --- |
| Rounds released in time | 492 | 328 |
| `Shard.Apply`, CPU s | 19.5 | 15.0 |
| Of that, `getLatestSet`, which rebuilds a set after a cache miss | 0.5 | 1.5 |
| The value store's `writeValues` | 1.2 | 2.3 |
| `OpenAttempt`, which includes shedding | 0.1 | 1.2 |
| The decision groups' `Apply` | 3.8 | 4.3 |

So shedding is a small part, and each admitted round costs more. In the failed run, disk writes rose from 5.6 to 8.4 MiB a round. The likely cause is that
more studies take turns than the patient set caches hold. That was not tested.

### Capped disks

`consortium.json` on five ledger machines of 8 cores at 33 MiB/s, with 14 aggregators and 16 generators of 4 cores. One run, without a violation.
**It missed the goal of 40%:** of 600 rounds it released 277, and 233 (38.8%) on time. b162089 had 36.8%. Overhead p99 was 30 s, direct p99 10 s, the longest
reservation 37.7 s, and the longest interval without a release 14 s. Every study released at least one round.

Nothing was shed in the first 20 s, in which 91 rounds opened. Their commits took up to 22 s, and about a quarter of them were late. The ledger machines had
14.5, 3.8, 28.8, 1.6 and 3.2% steal time, and the others at most 10.4%.

### Power loss

Five machines of 3 cores ran all roles, under 210 s of `faults_random.json`'s load. The declared fault windows are 60 s wide, with a limit of 40% on time,
so their fractions are not comparable with a864c95's. No run lost a transaction or a model.

| Commit | Power loss | Verdict | Transactions | Releases | Longest interval without a release | On time in the windows | Highest steal % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| db60594 | Two machines; the second fault was not injected | Passed, but **incomplete** | 209,711 | 623 | 6.5 s | 0.976 | 3.5 |
| db60594 | Two for 11 s, then all five for 5 s | Passed | 209,711 | 582 | 17.4 s | 0.981, 0.829 | 5.1 |
| a864c95 | Two, then all five | **Failed** the second window's limit | 130,144 | 359 | 16 s | 0.52 in the second | |

## Earlier fault, overload and simulation runs

Each ran once, alone on one virtual machine of 8 cores, with transparent huge pages on.

| Commit | Run | Verdict | Violations | On time | Worst fault window | Admitted | Overhead p99 s | Direct p99 ms | Longest reservation s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a668d99 | `faults_aggregators.json --seed 120` | Passed | 0 | 1.000 | 1.000 | 0.9996 | 0.22 | 47 | 30.5 |
| a668d99 | `faults_aggregators.json --seed 20` | Passed | 0 | 1.000 | 1.000 | 0.9998 | 0.24 | 37 | 30.5 |
| a668d99 | `faults_aggregators.json --seed 220` | Passed | 0 | 1.000 | 1.000 | 0.9993 | 0.57 | 79 | 30.5 |
| a668d99 | `faults_groups.json --seed 119` | **Failed**: direct_p99_ms is 479.086, expected at most 250 | 0 | 1.000 | 0.554 | 0.9977 | 1.33 | 479 | 35.6 |
| a668d99 | `faults_groups.json --seed 19` | **Failed**: direct_p99_ms is 5440.36, expected at most 250 | 0 | 1.000 | 0.571 | 0.9992 | 1.89 | 5440 | 35.4 |
| a668d99 | `faults_groups.json --seed 219` | Passed | 0 | 1.000 | 0.571 | 1.0000 | 0.26 | 51 | 35.4 |
| a668d99 | `faults_random.json --random-faults --duration 600 --fault-seed 3072515843` | Passed | 0 | 1.000 | 0.742 | 0.9999 | 0.25 | 56 | 36.4 |
| a668d99 | `faults_random.json --random-faults --fault-seed 4270386447 --duration 600` | Passed | 0 | 1.000 | 0.700 | 0.9995 | 0.38 | 69 | 35.6 |
| a668d99 | `faults_relays.json --relays` | Passed | 0 | 1.000 | 1.000 | 0.9970 | 0.22 | 31 | 30.5 |
| a668d99 | `faults_replicas.json --seed 118` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.22 | 46 | 31.9 |
| a668d99 | `faults_replicas.json --seed 18` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.26 | 59 | 31.7 |
| a668d99 | `faults_replicas.json --seed 218` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.27 | 60 | 32.0 |
| a668d99 | `soak.json --soak` | **Failed**: soak: memory_bytes is 2294530611 in the middle third and 2403302081 in the last, expected 1 to 2363366529; soak: disk_bytes is 2511611036 in the middle third and 2686995366 in the last, expected 1 to 2636171783 | 0 | 1.000 |  | 1.0000 | 0.16 | 20 | 30.5 |
| f518bf3 | `faults_aggregators.json --seed 120` | Passed | 0 | 1.000 | 1.000 | 0.9997 | 0.47 | 32 | 30.5 |
| f518bf3 | `faults_aggregators.json --seed 20` | Passed | 0 | 1.000 | 0.996 | 0.9995 | 0.58 | 32 | 30.5 |
| f518bf3 | `faults_aggregators.json --seed 220` | Passed | 0 | 1.000 | 1.000 | 0.9992 | 0.64 | 29 | 30.5 |
| f518bf3 | `faults_groups.json --seed 119` | **Failed**: admission_fraction is 0.980048, expected at least 0.99 | 0 | 1.000 | 0.554 | 0.9800 | 0.40 | 126 | 35.6 |
| f518bf3 | `faults_groups.json --seed 19` | **Failed**: admission_fraction is 0.97431, expected at least 0.99 | 0 | 1.000 | 0.575 | 0.9743 | 0.45 | 85 | 35.5 |
| f518bf3 | `faults_groups.json --seed 219` | Passed | 0 | 1.000 | 0.571 | 0.9959 | 0.18 | 16 | 35.6 |
| f518bf3 | `faults_random.json --random-faults --duration 600 --fault-seed 4270386447` | **Failed**: on_time_fraction is 0.981395, expected at least 0.99 | 0 | 0.981 | 0.600 | 0.9998 | 0.46 | 129 | 36.1 |
| f518bf3 | `faults_relays.json --relays` | Passed | 0 | 1.000 | 1.000 | 0.9970 | 0.24 | 45 | 30.5 |
| f518bf3 | `faults_replicas.json --seed 118` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.29 | 61 | 31.7 |
| f518bf3 | `faults_replicas.json --seed 18` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.25 | 57 | 31.7 |
| f518bf3 | `faults_replicas.json --seed 218` | Passed | 0 | 1.000 | 1.000 | 1.0000 | 0.22 | 54 | 31.6 |

| Commit | Run | Verdict | Violations | Capacity/s | Goodput at 2, 5, 10 times | Bystanders on time | Memory ratio | Recovery s | Longest reservation s | Bystander p99 ms, worst step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a668d99 | `overload --job batch-large` | Passed | 0 |  |  | 1.000 |  |  | 30.6 | 101 |
| a668d99 | `overload --job batch-small` | Passed | 0 |  |  | 1.000 |  |  | 30.5 | 138 |
| a668d99 | `overload --job downloads` | Passed | 0 | 108 | 0.98, 1.01, 1.06 | 1.000 | 1.13 | 6 | 30.5 | 129 |
| a668d99 | `overload --job enrollment` | **Failed**: goodput_fraction at 2 times capacity is 0.7508, expected at least 0.85; goodput_fraction at 5 times capacity is 0.6417, expected at least 0.85; goodput_fraction at 10 times capacity is 0.626, expected at least 0.85; recovery_s is n/a, expected at most 10 | 0 | 730 | 0.75, 0.64, 0.63 | 1.000 | 1.15 |  | 30.7 | 693 |
| a668d99 | `overload --job reads` | **Failed**: recovery_s is 38, expected at most 10 | 0 | 844 | 1.27, 1.19, 0.97 | 1.000 | 1.27 | 38 | 30.7 | 339 |
| a668d99 | `overload --job transactions` | Passed | 0 | 880 | 1.33, 1.43, 1.49 | 1.000 | 1.25 | 2 | 30.7 | 415 |
| a668d99 | `overload --job transactions --kill-aggregator --kill-ledger-leader` | Passed | 0 | 1160 | 1.10, 1.13, 0.94 | 1.000 | 1.32 | 3 | 30.9 | 403 |
| f518bf3 | `overload --job batch-large` | Passed | 0 |  |  | 1.000 |  |  | 30.5 | 92 |
| f518bf3 | `overload --job batch-small` | Passed | 0 |  |  | 1.000 |  |  | 30.5 | 104 |
| f518bf3 | `overload --job downloads` | Passed | 0 | 76 | 0.94, 0.94, 1.02 | 1.000 | 1.11 | 3 | 30.6 | 152 |
| f518bf3 | `overload --job enrollment` | Passed | 0 | 503 | 1.16, 1.27, 1.35 | 1.000 | 1.20 | 1 | 30.7 | 548 |
| f518bf3 | `overload --job reads` | Passed | 0 | 740 | 1.24, 0.99, 1.01 | 1.000 | 1.27 | 9 | 30.6 | 316 |
| f518bf3 | `overload --job rounds` | Passed | 0 | 10 | 1.06, 1.07, 1.01 | 1.000 | 1.03 | 5 | 30.7 | 358 |
| f518bf3 | `overload --job transactions` | Passed | 0 | 1227 | 1.05, 1.11, 1.09 | 1.000 | 1.17 | 4 | 30.7 | 453 |
| f518bf3 | `overload --job transactions --kill-aggregator --kill-ledger-leader` | Passed | 0 | 1221 | 1.24, 1.69, 1.21 | 1.000 | 1.44 | 1 | 30.6 | 341 |

On a668d99:
- `overload --job rounds` has **no verdict**: its machine was released after the last step, before the check.
- faults_groups 19: the machine had 22 to 32% steal for the last 100 s of load. Seed 119: at most 4% steal, about 77% busy; **cause unknown**.
  Both passed on 5e8072e (admitted 0.9977, 0.9974), so a regression since then is not excluded.
- overload enrollment: no steal while the capacity was measured, 9 to 25% in most of the later steps.
- overload reads: no steal, so **not explained by the machine**. The ledger's core was still 94% busy at half of capacity. Recovery took 9 s on f518bf3.
- Soak, by thirds: memory 1.99, 2.29, 2.40 GB; disk 1.62, 2.51, 2.69 GB (f518bf3: 1.72, 4.36, 5.29). The remaining growth was not diagnosed.

On f518bf3: faults_groups failed because a slow leader did not hand over (fixed in 5e8072e), and the random run because shedding lasted 25 s after a slow disk.

| Simulation seeds, none failed | Ledger | Replication | Merges |
| --- | --- | --- | --- |
| a668d99 | 53,600 | 51,200 | Not run |
| f518bf3 | 21,600 | 165,600 | 6,400 |

## Upgrades and divergence

One run each, on one shared 32-core machine (load average 24 to 165).

### Upgrade test: 47448c2 to a668d99, 5 replicas

11 of 11 passed. 100,000 patients, four studies with a round every 5 s, 90 s.

| Steps | Longest interval without a release | On time |
| --- | --- | --- |
| together, hospitals (the runbook) | 6.2 s | 97.2% |
| crash | 9.2 s | 93.1% |
| rollback-early, together | 5.0 s | 98.6% |
| rollback-late | 7.2 s | 94.4% |
| The six orders of ledger, aggregators and hospitals | 9.1 to 18.3 s | 83.3% to 90.3% |
| Old generator, trustees and relays (smoke workload, 3 replicas) | not reported | 100% |

Each upgrade run left 6 to 4,617 budget reads unchecked.

### One upgrade after SIGKILL under load: 14M patients, 150 models of 4 MB

Cohorts of 3M, 16 clients a round, 500 direct transactions a second, 3 replicas, 12 cores shared with other work.
**Both runs FAILED the benchmark's validity criterion** (generator lag p99 at most 250 ms).

| | a668d99, 1.7 rounds/s | 2dbbfd2, 5 rounds/s (earlier trial) |
| --- | --- | --- |
| Kill until ready | 13.8 s | 27.4 s |
| Longest interval without a release (limit 60 s) | 19.3 s | 40.2 s |
| Release rate restored | about 40 s after the kill | never |
| Every study has finished a round | 129 s after the kill (period 90 s) | not within the run (period 30 s) |
| Released of required rounds; on time | 439 of 449; 97.6% | 287 of 1,199; 23.5% |
| Violations | 0 | 2, both of check 0 (lag; unfinished step) |
| Unchecked: budget reads, releases, reveals | 15,298; 4; 278 | 12,385; 1; 262 |
| Generator lag p99 | 2,461 ms | 8,192 ms |

In the trial, 47448c2 was already overloaded (2 releases/s). After the upgrade, releases stayed near 0.4/s for 90 s, and then
near 1.4/s, while the aggregators shed rounds with "bottleneck: network". The cause was not isolated. The upgrade test ran beside
the a668d99 run from about 30 s after the kill.

### Seeded divergence (2dbbfd2, default limits)

Stopped and named by `status` after 163 s (limit 300 s); still stopped after a restart; ready 1.5 s after the repair.
The history passed, with 336 of 336 rounds on time. See journal/replica-comparison.md.

### Hospitals at 47448c2, ledger and aggregators at 2dbbfd2

Old CLI, four agent daemons with the old Python package, one relay and four trustees ran 47448c2's tutorials: 12 of 12 rounds,
accuracy 0.787, both on a new cluster and on one that 47448c2 had initialized.

## Later alternating runs

Three runs of 60 s each on a 32-core machine with a busy host. Steal is the time that all cores together waited for the host.

| | 47448c2 | 93475e1 for the third; d338f0d otherwise |
| --- | --- | --- |
| `consortium_third.json`: verdicts | All failed the direct p99 | All passed |
| Steal, s | 1,070, 805, 633 | 496, 550, 227 |
| Service CPU a round, s | 6.82, 6.57, 6.60 | 5.08, 5.06, 5.34 |
| Overhead p99, s | 1.84, 1.38, 1.32 | 1.00, 1.12, 0.66 |
| Direct p99, ms | 738, 398, 361 | 154, 190, 83 |
| `uneven.json`: verdicts | Invalid with violations of check 4, passed, passed | Invalid, passed, passed |
| Steal with the ledger jobs, s | 1,565, 77, 41 | 865, 191, 36 |
| On time | 24%, 99.9%, 100% | 93%, 100%, 100% |
| Ledger CPU, s | 876, 408, 421 | 380, 404, 399 |
| Hot keys a second, 12 callers | 282, 303, 302 | 950, 827, 2,555 |
| With 512 callers | 15,225, 13,669, 15,480 | 10,914, 18,657, 27,921 |
| Million charges a second | 33, 60, 55 | 61, 58, 75 |

Steal counts as utilization, so it may have switched on the [loop's pacing](node-loop.md#pacing-whole-passes). That would explain both the third's gain
and the two slow runs with 12 callers. We did not confirm it.
