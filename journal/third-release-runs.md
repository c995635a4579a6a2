# Runs of version 3

All are from one 32-core virtual machine that ran other tests at the same time. [Performance](../docs/performance.md) has the current figures.

## Faults

Version 3 (16f1b35) ran them three at a time on one 32-core machine, beside other work and with up to 35% steal time. No run had a violation.
**Four failed the limit of 250 ms** for direct transactions:

| Workload | Direct, p99 |
| --- | --- |
| `faults_replicas.json` | 90 ms |
| `faults_aggregators.json`, twice | **352** and 205 ms |
| `faults_groups.json` | 100 ms |
| The same with `--seed 119`, twice | **4,278** and **338** ms |
| `faults_relays.json --relays` | 203 ms |
| 30 minutes of random faults | **561** ms |

**On a busy 32-core machine, the soak fails its disk criterion**: use grew 7.3%, 9.6% and 17% with version 3, and 7.6% with 7ade453. The run with 17% also failed that latency limit.
There the Raft log reaches its bound late. [The files' sizes](soak-growth.md#version-3) in the run with 7.3% show no leak.

We then gave each run 8 cores that nothing else used, with the same seeds and limits. The aggregator faults, the random faults and the soak passed at their first try.
Seed 119 **failed** with 398 ms (8e94b26) and then passed with 111 ms (c92a3f7). In the failed run, every counted transaction above 250 ms was scheduled in the first 21 s,
before any fault, while the other cores were compiling. Fault windows exclude 72% of this workload's transactions, so one slow second reaches the p99.
The passing run had none above 250 ms. We kept no history of the earlier failures, so their cause is not established.

## Workloads of 32 cores

No run violated checks 1 to 7. Where the generator fell far behind, check 0 failed and some cases went unchecked.

| Workload | Commit | Released | Longest reservation | Verdict |
| --- | --- | --- | --- | --- |
| `full_round.json` | dd15144 | 9 of 9 | 0.1 s | Passed |
| `consortium_third.json $P` | dd15144 | 150 of 150 | 31 s | Passed |
| `uneven.json` | dd15144 | 4,500 of 4,512 | 31 s | **Invalid** for lag; failed admission and latency |
| `consortium.json $P` | dd15144 | 600 of 600 | 31 s | **Invalid** for lag; failed both latency limits |
| `consortium_failover.json $P` | dd15144 | 1,074 of 1,650 | 59 s | **Invalid**, check 0 |
| `ceiling.json` | 9bf2966 | 383 of 900 | 31 s | **Invalid**, check 0 |
| `ceiling_failover.json` | 9bf2966 | 1,185 of 1,500 | 12 s | **Invalid**, check 0 |
| `separate_agents.json` | 9bf2966 | 1,054 of 1,106 | 18 s | **Invalid**, check 0 |

7ade453 ran the last just before, also invalid by check 0, with 1,040 rounds. An earlier run of dd15144, beside the simulation on 16 cores, almost stopped once one of its two
aggregators was killed: 617 rounds, and a reservation whose end the generator saw only after 119 s. Its polls failed, so the end of 253 reservations went unchecked.

## Overload of version 2, for comparison

`pomona-bench overload --job JOB`, one run each of db60594 on an 8-core machine. No run had a violation or a reservation beyond 31 s. Every
bystander's round was on time, except three of the killed aggregator.

| Job | Lowest goodput at 2, 5 and 10 times capacity | Memory over that at capacity | Recovery | Verdict |
| --- | --- | --- | --- | --- |
| `transactions` | 110% | 1.15 | 1 s | Passed |
| The same, with an aggregator and a leader killed | 86% | 1.35 | 1 s | Passed |
| `large-transactions` | 89% | 1.05 | 9 s | Passed |
| `reads` | 128% | 1.34 | 1 s | Passed |
| `enrollment` | 130% | 1.23 | 2 s | Passed |
| `rounds` | 84% | 1.30 | 6 s | **Failed**; the limit is 85%, and goodput falls as the load rises |
| `downloads` | 49% | 1.04 | 8 s | **Failed**; steal time reached 22% in that step |

Goodput can exceed the measured capacity, because batches grow. Beside `batch-large` the bystanders' transactions had a p99 of 103 ms, and beside `batch-small` 126 ms. Both passed.
