# Driving and checking a cluster from many machines

## Problem

`ceiling_4mb.json` needs about 300 busy cores for clients and relays alone, and a machine had at most 8. The history of `tenfold.json`
is about 60 GB of patient sets, and a machine had 32 GiB. So both the load and the checker had to be divided.
`docs/performance.md` has the results. Unless stated, every figure here is from one run, on virtual machines that differ in speed.

## Dividing the load

| Option | Outcome |
| --- | --- |
| By model | Not built. One 4 MB round is about 60 CPU s of client work within 5.4 s, more than a machine has. Every machine would also run every hospital's relay. |
| By hospital | Not built. The largest hospital has 9% of the clients, about 27 cores. |
| A grid of hospital groups and model sets (chosen) | 10 by 8 generators ran the 4 MB ceiling with a p99 lag of 24 ms. With 3 by 1 and six models the lag was 8 s: too few rounds to average out. |

Models are dealt to columns in order of their start, so that a column's bursts are evenly spaced. At first each row listed a round's whole
cohort, which multiplied that cost by the row count. A row now keeps one bit for each patient, and tracks only its own.

**Readers and transactions stay on one machine.** Checks 2 and 5 order a read against an acknowledgment a few milliseconds apart,
and the machines' clocks agree only within tens of milliseconds. It also keeps the 100 ms polls from being multiplied by the rows.

## Dividing the checker

Merging on one machine would have moved about 40 GB for the 4 MB ceiling, and does not fit at all for ten times it. Checking a sample of
patients would have missed a lost charge elsewhere. Instead the checks run in two stages: one generator merges and checks each model, and
then one replays all charges on each range of shards. A test requires the same result as the whole checker's, on correct and doctored
histories. Checking took 50 s for the ceiling and about 2 minutes for 1,350 rounds on 140M patients.

The tap was left out, because it must be in the aggregators' configuration. The report says so.

## Measuring the ledger against its node count

| Method | Million charges/s at 5, 10 and 20 nodes | Gains |
| --- | --- | --- |
| 21 processes of one caller at every size, on an earlier build | 9.0, 14.7, 25.3 | 1.63, 1.72 |
| 4 callers for each node | 12.9, not run, 63.8 | |
| 8 callers for each node, medians of three | 16.1, 35.2, 65.3 | 2.19, 1.86 |
| The same, with a shard and a decision group for each node instead of 20 | 25.2, 46.4, 65.3 | 1.84, 1.41 |

A process for each caller does not scale, because each enrolls its own patients and reads everyone's balances. So the job got `--callers`. That
also cut the patients from 12.6M to 2.4M, and the build and machines differ, so the first row says nothing about any one change.
To keep machine speed out of the ratios, the same 20 machines form four, two or one ledger.

A gain above 2 showed that the smallest size was at a disadvantage: each of five nodes had a replica of all 41 groups. The last row removes that.

## What went wrong

- **Page faults.** Touching fresh memory took 3.4 s for each GiB at a machine's first use, 1.1 s afterwards, and 0.11 s with huge pages.
  Half of a generator's time was in the kernel, and one collapsed as its backlog grew its heap. We guessed that touching memory in a separate
  process beforehand would be enough; it was not. The 4 MB runs had a heap that was faulted in and kept. That code has since been replaced by
  `memory.TouchFreeMemory` and `memory.UseHugePages`, which no run on several machines has used.
- **Cold enrollment caches.** With 600 hospitals and 48 shards, an aggregator's first round makes 28,800 fetches in its 3 s join window, with a
  1 s timeout that marks a shard as down. Admission was 95.0% at a tenth of `tenfold.json`. Missed joins, all in first rounds, explained
  about one point of that; we attribute the rest to these timeouts, from the code and not from a log. An aggregator now prefetches when it
  acquires a study. The next run had three times the load and admitted 99.86%.
- **Sparse sets.** In a ledger node that charged cohorts of 4% of its patients, the two largest user-space entries of the profile, 6% of all
  samples, were a binary search for each member in the subset test. It is now a merge. Its gain
  was not measured by itself.
- **Eight aggregators failed** at a load per aggregator that four had passed. With 10 ledger nodes instead of 5 it passed, barely.
- **The 1,000-machine run did not reach a round.** We budgeted 25 s for copying the programs, which took 134 s after 11 minutes of start-up.
  The generators then enrolled 14M patients, but 980 members were each reading 56 MB of indexes from 32 one-core machines when the time was up.
  One link between two of those was also reported unresponsive. That exchange had been tried with 80 readers at most. The indexes then went down
  a tree of degree 4. With 1M patients, 380 generators had them and the studies existed 4 s after enrollment. The tree has not been
  run with 14M, so its gain is not separated from that of the smaller population.
- **The 452-machine run missed its overhead limit**, with a p99 of 9.6 s. We had expected the ledger and the aggregators to be short of CPU, and
  gave them a second core, but not the trustees. Each of the grid's 19 columns makes its own keys for the same 2,000 client names, so a trustee
  met 38,000 keys, not 2,000. The `prepare` stage took 1.4 s at the median and up to 9.1 s in first rounds, and 33 and 69 ms in second ones.
  No other stage outside the join and upload windows exceeded 0.52 s. A rehearsal on 12 machines had a p99 of 3.6 s, which we put down to seven
  trustees sharing a core. The run was not repeated, for its cost. Start-up took 5 minutes, and one 9 MB archive of the programs was copied and
  started in 30 s.

## Verifying keys while the clients train

| Option | Outcome |
| --- | --- |
| A `PrepareRound` without a record | Not built. The call that signs would have a second meaning, also for the tap. |
| The aggregator remembers which keys each trustee has | Not built. That is wrong after a trustee's restart or eviction. |
| `AddClientKeys` after the reservation, with the exchange of missing keys that `PrepareRound` has (chosen) | 48 more bytes for each client and trustee in a round. Its errors are ignored, so an older trustee still works. |

With seven trustees on one core of a busy machine and 1,000 new clients, alternating, `prepare` took 5.2, 1.5 and 2.3 s with the older
trustees and 0.10, 0.09 and 0.14 s with the new ones.

## Ten times the consortium

| Run | Result |
| --- | --- |
| A tenth, on 5 ledger nodes with 50 shards and 25 decision groups | Collapsed at 150 s. 86% on time, and **checks 2, 3 and 4 failed**. |
| 1,500 tiny studies, to test the coordinator's polls | Passed, with 1.9 cores at the coordinator |
| A tenth, on 9 nodes, with empty repeated probes | Passed, with a p99 overhead 0.5 ms below the limit |
| Full load, on 256 machines with 2,027 cores | No violation. 93.7% on time, and a p99 overhead of 21.8 s. |

**The collapse.** Handovers had moved most leaders to one node, which sent 250 MB/s, the most that it could. After further handovers, decision groups
committed nothing for minutes, and that node still sent 250 MB/s a minute after the last round had started. One charged round was not released
before the run ended, and one reservation lasted 65 s. The checker cannot know an unreleased round's patients, so it also reported
2.8M balances and reads; those that it printed differ by one round's cost.

We first blamed settlements that are proposed again after a timeout, but those are small. While Raft probes a follower, it repeats the whole append at
every heartbeat response. Here an entry has 6 MB, heartbeats have their own connection, and each batch of reads adds one. A scripted test showed the
copies. A repeated probe now has no entries. The next run also had more nodes and no handover under load, so it does not prove that this was the only cause.

**It was not.** Commit 012515b repeated the five-node configuration once, on other machines. It had no violation, and released only 56 of 900 rounds.

| Seconds | Observation |
| --- | --- |
| 0 to 10 | The median reservation took 1.5 s. The first run's took 0.9 s. |
| 10 to 20 | It took 6.0 s, which is above the 3 s hedge delay and the 4 s shard timeout. The first run's peaked at 4.1 s and fell again. The first slow leader handed over at 17 s. |
| 20 to 40 | Those that succeeded took 19 to 20 s. There were 217 handovers, of 551 in all. |
| 40 to 180 | No new reservation succeeded, even in 20 s without a handover. Each ledger node received 80 to 150 MB/s, with up to 4 MB queued on a connection to a peer. Its cores were 72% busy, and it had up to 27 of its 31 GiB resident. |
| After the load | The traffic drained within 70 s, which it had not in the first run. So the probe's fix appears to work. |

The overload sustains itself. `ledgerclient` hedges `ReserveAttempt` to up to three nodes, and retries it until the latest upload deadline. For each copy,
`reserveOnShards` proposes the set to every shard again, including those that have answered, and a timeout does not withdraw a proposal. The aggregators sent the
ledger about 17 GB for 491 reservations, or 34 MB for each set of about 6 MB. That is from the machines' byte counters; the copies were not counted. The attempt then aborts, and the next
slot opens as usual, because only aborts for dropouts skip slots. Lease renewals failed 342 times, and studies moved 292 times.

Nothing was changed, so this diagnosis is untested. The candidates are one proposal in flight for each hold at a shard's leader, no hedge while the first node
answers heartbeats, and skipping slots after a failed reservation. We also cannot exclude a regression: the ledger nodes had 4.5% steal instead of 1.0%,
but also used 16 to 19 GB after enrollment, where two nodes of the first run used 13 and 15.

**The imbalance.** Four aggregators are all spares of every group, so the tenth could not show it. The 1,500 studies were created within seconds, and every group
filled the aggregators whose reported totals were the oldest. We had rehearsed 1,500 studies with three aggregators. With 42 processes on one machine
it shows in 30 s, and that rehearsal would have saved the run.

| Option | Most studies on one of 42 aggregators; the mean is 36 |
| --- | --- |
| As it was | 115 on the cluster, 121 on one machine, 64 to 78 in a model |
| Aggregators smooth the load that they report | 50 to 57 in the model |
| Create the studies over 15 s | 41 to 46 in the model. It would only hide the fault. |
| A renewal takes one unstarted study (chosen) | 86, 48, 38 and 37 after 0, 5, 10 and 15 s on one machine |

The move needs a new field of the renewal, so that an old log replays as before.

**Ledger indexes.** Each enroller's part now goes down a tree of degree 2 as it arrives. The last of 128 generators had all 140M indexes 35 s after the
coordinator. We had estimated 80 s for the earlier tree, and did not run it at this size.

## The ceiling with 400 kB updates

On one machine the clients take the CPUs, so the service's cost at 150 studies had only been extrapolated. Commit 012515b ran `ceiling.json --relays` and then
`ceiling_failover.json --relays` once each, on the same 22 machines.

| `ceiling.json`, mean of each machine from 30 s on | Process cores | Machine busy | Steal | Receives | Peak resident |
| --- | --- | --- | --- | --- | --- |
| 3 ledger nodes | 1.6 | 33% | 5.9% | 27 MB/s | 3.0 GiB |
| 3 aggregators | 0.8 | 20% | 2.6% | 59 MB/s | 1.7 GiB |
| The 4 trustees' machine | 0.3 | 19% | 1.5% | 17 MB/s | 0.5 GiB |
| 14 generators, 7 by 2, with relays | 2.5 | 36% | 2.7% | 10 MB/s | 9.3 GiB |

A round cost 1.56 CPU s, against 3.06 s with 50 studies on one machine, where fewer rounds share the transactions and reads. The only missed criterion was
`direct_p99_ms`, 168 against 100. We chose three aggregators because a single survivor of two would have had to receive 180 MB/s.

`fleet` only declares faults with the trigger `time`. So a script killed the holder of model 4 at its first `commit` log line after 120 s, which was another
model's, 55 ms later. The killed ledger node was the leader of shard 0; we did not look up the shard of the workload's patient 3.

## The second attempt at 1,000 machines

It did not reach a round either. Machines cost time from their request on, so we started 420 and added the rest in three steps, expecting
0.65 s a machine as at a start. The steps took 1.0, 1.0 and 1.35 s a machine, and copying and starting the programs took 108 s, not 45.
All 1,000 ran their start command, but one ledger machine had no network links, and our script was still waiting for a fully healthy cluster when 33 s
were left. Starting all at once would have cost about 100,000 core-seconds less, and the script should have waited only for quorums.
The attempt cost 982,000 core-seconds. One that finishes needs about 1,200,000, and the full `tenfold.json` took 1,350,000.

## After the data path was rebuilt

All of these had five replicas and seven trustees, and each ran once. The ledger had 16 shards and 4 decision groups, except for 28 of each
in the full `tenfold.json`. The 4 MB runs had 16 aggregators of 4 cores.

| Run | Commit | Ledger machines | On time | Overhead p50, p99 | Direct p99 | CPU s a round (ledger) | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `consortium.json` | a864c95 | 5 of 8 cores | 100% | 0.74, 3.9 s | 278 ms | 3.01 (1.97) | **Failed** both p99 limits, 1 s and 100 ms |
| The same, disks at 33 MiB/s | a864c95 | 5 of 8 | 33.5% | 13, 50 s | 10 s | 4.52 (3.09) | **Failed**, also the goal of 40%. Longest reservation 54 s. |
| The same, after [slow-disks.md](slow-disks.md) | b162089 | 5 of 8 | 36.8% | 8.2, 26 s | 10 s | 5.38 (3.84) | **Failed** likewise. Longest reservation 46 s. |
| `ceiling_4mb.json`, 125 MiB/s | fdc6edb | 5 of 4 | 100% | 1.26, 3.7 s | 2.2 s | 3.13 (1.44) | **Failed** the direct limit, 250 ms |
| The same | a668d99 | 5 of 8 | 100% | 0.91, 2.2 s | 767 ms | 3.66 (2.03) | **Failed** the direct limit |
| 180 s of it on three sites, with faults | 5e8072e | 5 of 4 | 100%; 99.6% or more in fault windows | 2.5, 6.2 s | 10 s | | **Invalid**: lag 1.4 s. It also failed both p99 limits. |
| A tenth of `tenfold.json` | a864c95 | 5 of 8 | 100% | 0.82, 2.6 s | | 3.89 (2.12) | Passed |
| `tenfold.json` | a2a478d | 28 of 8 | 97.7% | 1.5, 28 s | | 3.85 (1.99) | **Invalid**: lag 8 s. It failed all three criteria, and reported 6 violations. |

No other run had a violation.

**The ledger's cost** has no peak left at the consortium's load: 35% of a node's samples were in system calls, 18% in Go's scheduler (partly the same samples),
19% in applying entries and 9% in writing the log. With 3M of 140M patients, 23% were in two loops that miss the cache for each patient. The ledger's
cost of a round was about the same on 16 and on 28 shards. We ran `tenfold.json` on 28 machines and not on the goal's 20, because the tenth kept five 43% busy. The 28 were 63% busy.

**Four cores leave no slack.** The four decision leaders were about 70% busy. In the last 20 s one machine had up to 33% steal, and refused transactions. That
explains only part of the p99, because 8 cores had 767 ms. We did not isolate the rest; the disks' writes averaged half of their cap, and reached it in bursts.
On three sites, transactions were refused after one of the five machines had been destroyed.

**The aggregator's cost** with 600 hospitals was 28% binary searches, in the enrollment of hospitals too small for a flat bitset. A table of buckets, looked up
in batches, takes 131, 127 and 123 ns a patient against 398, 359 and 420, and 3 more bytes for each enrolled patient. The full run had it, and its aggregators still
cost 1.73 s a round against the tenth's 1.61 s. That run also had twice the relays and an overloaded start, so we have not shown a gain for a whole round.

**The tenfold run started late.** Its generators finished connecting 19 s after time zero, for want of `--start-delay`. Then 840 rounds opened within 3 s, and
saturated them. From 40 to 100 s, the cluster released the full 50 rounds a second.

**Its six violations were the generator's.** It repeats an attempt's first upload at once, and took a relay's receipt for acceptance. A relay has then only buffered
the vector. If the client bypasses it, as overloaded ones did, the copy is the aggregator's first addition, which check 3 counted as the second. All six sums passed check 7 bit for bit.
The copy now counts only after the aggregator has accepted the upload.

| Million charges/s, with a shard and a decision group for each node of 2 cores | 5 nodes | 10 | 20 | Gains |
| --- | --- | --- | --- | --- |
| Before | 25.2 | 46.4 | 65.3 | 1.84, 1.41 |
| a864c95 | 37.2, 34.9, 36.1 | 53.1, 53.3, 52.9 | 86.7; two runs did not finish | 1.47, 1.63 |
| 5e8072e | 35.9, 33.1, 36.4 | 50.4, 49.7, 48.2 | No run finished | 1.39 |

Throughput rose, and the gains miss the goal of 1.8. On 20 nodes, three of the five unfinished runs had a reservation that was still refused for overload when the job
ended. The other two exceeded our script's time limits. The median call took 0.4 s there and the p99 7 s, so admission appears unfair among one caller's calls.

**Runs without a verdict.** We stopped a first three-site run by mistake while it was checking its history. A series of scaling runs had load machines too small to draw
their cohorts in time. 70 generators ran `ceiling_4mb.json` about 35% busy, so we tried 40. That made the three-site run invalid, and in a run on 8-core ledger machines, one generator
with 18% steal fell behind until it ran out of memory. 45 were enough without faults. No run on 1,000 machines was attempted.

**A slow leader that stayed.** `faults_groups.json` admitted 97.4 and 98.0% with two of three seeds. When a partition ends, a follower reports its duration as its
latency. That peak of 75 s kept a leader that became slow 20 s later, and its shard missed most rounds for 30 s. A leader now also hands over after 3 s of being slower than a quorum's
current latencies, and those seeds admitted 99.8 and 99.7%. By calculation, capping the peak at 1 s would still have kept the leader for about 20 s.

## 1,000 machines

`thousand_machines.json` has 150 studies of 1,000 clients and 10,000 parameters, 2M patients and 200 transactions a second, for 90 s. Commit 66f3312 ran it once, with relays, and passed.

| Machines | Cores of each | Role |
| --- | --- | --- |
| 20 | 4 | Ledger: 20 shards and 10 decision groups of five replicas |
| 111 | 1 | Aggregators |
| 28 | 1 | Seven trustees of four processes |
| 840 | 1 | Generators, 60 by 14, each with one hospital's relay |
| 1 | 4 | Coordinator |

All 450 rounds were on time, with no violation and no failed request. The overhead had a p50 of 0.45 s and a p99 of 1.2 s, and transactions a p99 of 96 ms. A round cost
4.1 CPU s, of which the ledger took 3.0. The load is light for these machines: the run shows that the processes work together at this count, not a capacity.

Starting all machines at once took 11 minutes, copying one 11 MB archive 74 s, and the run with its setup and checks 3 minutes: 283 core-hours.

| Rehearsal | Outcome |
| --- | --- |
| 40 ledger nodes, 151 aggregators and 300 studies on one busy machine | The generators connected 25 s late. |
| The same on 25 machines, with half a core for each ledger node | No round was released. The ledger's machines were up to 88% busy before time zero, and then saturated. We did not profile them. |
| The final service processes and workload on 37 machines, with 120 generators | Passed, with an overhead p99 of 0.83 s |

## Why a doubling gives less than 1.8

One pass on 20 machines of 2 cores, with the method above; every balance was right, and all runs finished. The build was 39a3fe4's code.

| Million charges/s | Four ledgers of 5 nodes | Two of 10 | One of 20 | Gains of the means |
| --- | --- | --- | --- | --- |
| 500,000 of 2.4M patients | 26.7, 39.3, 40.8, 41.1 | 45.5, 55.9 | 86.6 | 1.37, 1.71 |
| 3M of 14M, with half the callers | 34.0, 37.2, 39.1, 39.6 | 62.0, 59.0 | 90.1 | 1.61, 1.49 |

- **The load machines are not the limit.** They were 55 to 89% idle in the first row.
- **Every transaction waits for the slowest machine.** The three ledgers that contain the first five machines gain 1.70 and 1.90 in the first row. On 20 nodes, steal ranged from 3 to 16%,
  and refusals for CPU from 0 to 155 a node. A key fixes its decision group, so closed-loop callers collect at the slow nodes: the p99 was 5 s and the median 0.5 s.
- **The kernel takes twice the ledger's user time**, 47% of a machine against 24%, partly for the tunnels. The nodes received about 3.5 MB for each transaction on the slowest five nodes, and 4.5 MB on 20.
  Unlike a round, a direct transaction logs its whole set in the decision group too.
- We had expected larger cohorts to amortize the cost for each shard. Over both doublings they did not: 2.40 against 2.34.

Nothing was changed. Settlement sends up to ten commands a second for each pair of a decision group and a shard; a longer interval on large clusters was not tried.

## 2,000 separate agents

`separate_agents.json` ran with five replicas and seven trustees. A script killed the holder of model 4 at 180 s, and restarted it 20 s later.

| Agents | Commit | Aggregator machines | On time; in the fault window | Admitted | Overhead p99 | CPU s a round | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shared, with relays | 07a92c4 | 3 of 4 cores | 100%; 100% | 100% | 0.47 s | 1.06 | Passed |
| Separate, with relays, on the same machines | 07a92c4 | 3 of 4 | 100%; 100% | 99.9% | 1.6 s | 1.18 | **Failed**: six violations of check 7 |
| The same on other machines | a855bfb | 3 of 4 | 100%; 100% | 99.5% | 6.8 s | 1.10 | **Failed** the overhead limit, 2 s |
| Separate, no relays; we did not inject the fault | 07a92c4 | 6 of 4 | 100% | 99.0% | 2.9 s | 2.33 | **Failed** that limit |
| Separate, no relays | 31700e6 | 6 of 4 | 99.9%; 68% | 96.9% | 15 s | 2.67 | **Failed** three criteria |
| The same | a855bfb | 8 of 8 | 100%; 100% | 100% | 1.1 s | 2.86 | Passed |
| Separate, with relays, and a machine for each of 31 generators | 7dca5c0 | 3 of 4 | 100%; 100% | 100% | 0.60 s | 1.48 | Passed |
| Shared, on the same machines | 7dca5c0 | 3 of 4 | 100%; 100% | 100% | 0.47 s | 1.42 | Passed |

With relays, separate agents cost the service 12% and 4% more CPU than shared ones. The second pair's ledger had 40 cores instead of 12, and used more CPU time in both runs.
The killed aggregator counts only from its restart. Without relays, aggregators cost seven times as much and hold 6,000 to 11,000 connections each.
Six of 4 cores were up to 82% busy, and in both of their runs the largest hospital's generator had over 40% steal. In the third row, two generators on one machine lagged by about 4 s at p99.

**We attribute the six violations to the generator.** In each of two attempts, one client was a survivor whose plaintext was missing from the generator's sum. Its agents had just bypassed their relay, and
the aggregator had then refused the relay's sum. The generator adds the plaintexts of a relay's sum together at each receipt, so it lost that of a client whose other copy arrived directly.
It now keeps the plaintext apart if an upload was sent twice. A unit test reproduces the loss. The two sums could not be recomputed; the next run had 533 bypasses and no violation.

A first try stopped before its rounds, because 300,000 reads of studies took 55 s. The start delay now allows for them.

## The last runs of the second release

Commit 7dca5c0 ran the following once each, with relays. None had a violation.

| Run | Ledger; aggregators; generator cores | On time | Admitted | Overhead p50, p99 | Direct p99 | CPU s a round (ledger) | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ceiling_4mb.json`, 125 MiB/s | 5 of 4; 16 of 4; 408 | 100% | 99.95% | 1.5, 3.1 s | 469 ms | 3.35 (1.52) | **Failed** the direct limit |
| 180 s of it on three sites, with faults | The same | 99.7%; 100% in fault windows | 99.1% | 2.6, 7.5 s | 3.7 s | | **Invalid**: lag 2.2 s. It also failed both p99 limits. |
| A tenth of `tenfold.json` | 5 of 8; 4 of 8; 120 | 100% | 99.4% | 1.1, 4.1 s | | 4.05 (1.92) | Passed |

**The ceiling** had a direct p99 of 265 to 691 ms in each 10 s after the first, where [its small copy](large-entries.md) had 235 ms. Two of its decision leaders were 23 and 26% idle,
against 30 to 40% in the copy. We did not separate the machines' speed from the load's differences.

**Three sites.** A ledger machine and an aggregator were destroyed at 75 s, and the third site was cut off from 115 to 154 s. The direct p99 was 0.4 to 1.1 s in each 6 s before the partition, and 3 to 6 s after
it, probably because the returning node was catching up. The faults cause 1.3M replays, and about half of the generators then exceeded the lag limit. That is this run's second invalid result:
it needs more than the 408 generator cores that suffice without faults.

**The tenth** shows that an aggregator still keeps thousands of connections: about 4,000 for 1,200 relays, and 17,600 on one machine, for which we have no explanation. It still caches every hospital of its studies.

**The doublings** gave 35.1, 55.8 and 71.0 million charges a second, as medians of three: 1.59 and 1.27. A fourth run on 20 nodes is left out, because two of its four processes missed their start time.
The 86.6 above was on other machines and an earlier commit, so we cannot exclude a regression on 20 nodes.

## Left open before that rebuild

- Repeated reservations keep an overloaded ledger overloaded, as [above](#ten-times-the-consortium).
- A round causes 330 to 400 MiB of disk writes. We did not find out how that splits between the log, checkpoints and compaction.
- An aggregator verifies 20,000 new keys, at 236 µs each, inside the join window. That is the likely reason that one such study's first round had
  8,193 clients. Joining now stays open while new keys arrive, which unlike verifying them at connection also covers each day's
  new keys and a takeover. Agents also create their key when they connect. With 6,000 clients, a 1 s window and 6 cores, a first round had 1,805
  clients before and 5,932 after, in one run each. That run hardly used the extension, so the gain was the agents'. 20,000 clients were not run again.
- A slow leader hands all its groups to the one fastest follower. On five nodes, that node then sent 250 MB/s, and the preferred leaders did
  not get their groups back in two minutes.
- An overloaded aggregator collects connections until it has no descriptor left. Five logged 78,000 failed accepts.
- Reserving 3M of 140M patients takes 1.3 s at the median on 78 shards, which is most of a round's overhead. We did not split that time.
- Balancing studies by upload rate leaves a slow aggregator its share. One machine caused nearly all of the 4 MB ceiling's missed joins.
- A round's cost for each shard probably limits scaling when shards grow with the nodes. Cohorts of 3M instead of 500,000 should amortize it; they were not run.
- Under the saturating load, leaders handed over as slow 166 times in all, without any injected fault. 151 of those were in the slowest
  five-node run, 13.3M charges/s. We do not know which caused the other.
- On five two-core ledger nodes, direct transactions had a p99 of 294 ms, and 343 ms with a doubling. A later build on six-core nodes had 95 ms
  with the doubling, so we do not know how much of that was the cores. The power-loss run likewise met its latency limits only on the larger nodes.
