# Where the time goes

## Questions for separate machines

One 32-core machine can run the consortium only with 64 clients a study, because 2,000 take about 140 cores for clients and relays. It cannot hold `national.json` at all.

1. At full size, how long is a round beside its limit, and what do the machines wait for?
2. Does a ledger of 5 nodes keep 99% of its rounds on time while it is enlarged, and then pass `national.json`? If not, what breaks first?
3. What keeps a doubling of the ledger from giving 1.7 times the charges?
4. Does the main job also pass without the patch that its passing run had?

Every figure is from one run, on virtual machines whose speeds differ by up to a factor of two. Their network is a tunnel that uses their own cores, with a round trip of 2 to 3 ms.
Disks were uncapped, and the archive was one S3 server. All runs together took 539 core-hours.

## The main job at full size

`ceiling_4mb.json --relays` has 150 studies, each with 2,000 clients, 3M patients and 1M parameters every 30 s, and 2,000 transactions a second, for 300 s. It ran on 5 ledger machines of 8 cores,
12 aggregators of 4, 7 trustees of 2 and 60 generators of 8. **Commit 77ec16f0 passed**, with all 1,500 rounds on time and a p99 overhead of 1.3 s. [Two earlier runs](#the-earlier-runs) were on busier machines, and one of them failed.

    pomona-bench fleet workloads/ceiling_4mb.json --relays --hospital-groups 10 --heap-mib 6000 --report report.json ...
    pomona-bench breakdown report.json

| | | | | |
| --- | --- | --- | --- | --- |
| **Duration** | **Measured** | **Limit** | **Ratio** | **How the limit was counted** |
| A round, median (p99 18.7 s) | 18.3 s | 7.0 s | 2.6 | The longest training, 6.0 s. The relays' 124 MB into one aggregator at 150 MB/s, 0.83 s. 14 round trips, 0.04 s. Unmasking on 4 cores, 0.07 s. The sum to four followers, 0.06 s. |
| From the close of uploads to the version | 0.32 s | 0.15 s | 2.1 | The last two terms, and their round trips |
| The aggregator's CPU a round | 1.13 s | 0.44 s | 2.6 | At least 2,730 masks at [0.1 ns a word](vector-kernels.md), and TLS for 124 MB in and 69 MB out |
| The ledger's CPU a round | 0.93 s | 0.16 s | 5.8 | [Its roofline](ledger-profile.md#roofline), with the round's 400 transactions |
| **Finished, s after the start** | **Half** | **90%** | **The last** | **Why the last were last** |
| Clients have the model | 0.035 | 0.045 | 0.058 | More work, or a slower machine. The hospitals that were most often last, in 5 to 7% of the rounds, were the two largest and one whose generator had 21% steal time. |
| Clients are admitted | 3.17 | 3.18 | 3.20 | Waiting for others: about 25 never join, so joining closes at its timeout of 3 s. The reservation takes 0.15 s. |
| Clients have trained | 6.48 | 8.63 | 9.17 | More work: training takes 0.6 to 6 s. |
| Clients have uploaded | 6.49 | 8.65 | 9.19 | The same |
| Relays have delivered | 12.0 | 16.3 | 16.6 | A fault: about 50 clients drop out silently, and their relays wait until shortly before the deadline. No hospital was last in over 2% of the rounds. |
| Uploads close; the version is read | | | 18.0; 18.3 | The aggregator waits for the same 50. Then prepare 0.03 s, commit 0.06, unmask 0.15, release and the reader's poll 0.08. |
| **Answered, ms after the call** | **Half** | **90%** | **The last** | |
| Shards reserve | 51 | 52 | 53 | No tail: one node leads all shards, and their results wait for the archive. |
| Trustees sign | 30 | 44 | 44 | A slower machine: the trustee that was last in 53% of the rounds used 28% more CPU time than the mean. A round needs only five of seven. |
| Trustees reveal | 9 | 35 | 35 | None was last in over 19%. A round needs only three. |
| **Single requests, ms** | **p50** | **p99** | | |
| The announcement and the model | 36 | 967 | | |
| An upload to the relay | 2.8 | 19 | | |
| A direct transaction | 34 | 89 | | 47 to 141 in each 10 s, but 1,124 in the third, whose cause we did not find |
| A budget read | 18 | 66 | | |
| **% of the time** | **Computing** | **Sending** | **On disk** | **Waiting, and for what** |
| The first 90% of a round's clients | 16.5, nearly all training | 0.5 | 0 | 83: for the join timeout and the reservation 17, at the relay 40, for the upload deadline 24, for the release 2 |
| Ledger machines | 9.5 | 4.3 | 0.6 | 84 for work; 2 more are the kernel's workers. Some thread waits for a CPU 5% of the time, and for the disk 2%. The one that leads is 42% busy, and sends 134 MB/s. |
| Aggregator machines | 8.7 | 6.0 | 0 | 82 for work, and 3 likewise. Unmasking is a third of the aggregator's own time. |
| Trustee machines | 3.7 | 4.7 | 0 | 92 for work |
| Generator machines, with the relays | 24 | 5 | 0 | 71 for work |

Clients' times are of the median round, and those of shards and trustees are means. About 90 rounds overlap on the machines at any instant, so a machine's shares are of the steady state, not of one round.
The ledger's and aggregators' shares classify the stacks of a 15 s `perf` profile of each machine. The last two rows come from `/proc`, and count all time in the kernel and the tunnel as sending.
Waiting for work includes steal time, which was 2 to 5% for each role.

**The machines mostly wait, and 11.7 of the 18.3 s are two timeouts.** The service's own stages add up to 0.5 s. That is what stands in the way of twice the limit:
a client that has dropped out looks like one that is still training, and the study's timeouts say how long to wait for it.

| Option | Why it is not built |
| --- | --- |
| Shorter timeouts | They are the study's own settings. By calculation, 0.5 and 8 s give a round of 8.3 s here. |
| Close once 95% have uploaded, after a short grace | It always leaves out the same slow hospitals, which biases the model. |
| The relay reports a client whose connection has closed | It finds a crashed process, but not a lost machine. One silent client among 2,000 keeps the whole wait. |

A round starts every 30 s either way, so none of these would give more rounds. They matter to a study that sets a shorter period.

### The earlier runs

| Build | The ledger's steal time | Leaders | On time | Overhead p99 | Transactions' p50, p99 | CPU a round: ledger, aggregators | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d2188d45 | 20% | Spread after 105 s | 98.2% | 7.8 s | 67, 4,967 ms | 1.50, 1.48 s | **Invalid**, and failed |
| 16cb860b, the change of 0fc3edbe, and [`earlyspread.patch`](#spreading-leaders-earlier) | 11% | Spread after 31 s | 100% | 2.0 s | 47, 173 ms | 1.59, 1.46 s | Passed |
| 77ec16f0, as above | 5% | On one node | 100% | 1.3 s | 34, 89 ms | 0.93, 1.13 s | Passed |

The machines differ too much to credit any change with these differences. The first run had 50 generators. Two of them had 50% steal time, and lagged.
It had no violation, and about the same median round. It lost its rounds in one incident:

| Second | Event |
| --- | --- |
| 96 | One node leads all groups, and has 28% steal time over the run. Calls begin to queue. |
| 102 | Opening an attempt takes 1.6 s. The node raises the spread level, and sheds rounds, naming the network. |
| 105 | The leaders move, after their usual wait of 3 s. Commits have reached 4.5 s. |
| 109 | The queue has drained. |

After a rise of the level, leaders now move in 0.5 s. We did not measure that change by itself, and **no later run has tested it**: the last one never saturated its leader,
whose 134 MB/s is close to what these machines can send.

## A national network

Each run had 16 aggregators, 24 generators of 8 cores and 600 relays. Enrolling 140M patients and distributing their indexes took 1 to 2 minutes. **None passed.** The second missed only the transactions' limit.

| `national.json --relays` | 1: 120 s, without faults | 2: whole | 3: whole, with `earlyspread.patch` | To pass |
| --- | --- | --- | --- | --- |
| Build | d2188d45 | 35dcd42e with the change of 0fc3edbe | 16cb860b with that change | |
| Ledger machines of 8 cores, decision groups; mean steal time | 10, 8; 21% | 20, 16; 7% | 20, 16; 22% | |
| Enlarged from 5 nodes and 4 groups | While idle | Under `ceiling.json`, in 22 s | Likewise, in 20 s | |
| Rounds on time meanwhile; transactions' p99, which **failed** that workload's 100 ms | | 600 of 600; 193 ms | 450 of 450; 635 ms | 99% |
| On time; in the worse fault window | 99.98% | 100%; 100% | 99.85%; 99.9% | 99% |
| Overhead, p50 and p99 | 1.2, **7.0 s** | 0.35, 1.75 s | 1.0, **5.1 s** | 2 s |
| Transactions, p50 and p99 | 348, **10,000 ms** | 73, **667 ms** | 118, **2,261 ms** | 250 ms |
| CPU a round: ledger, aggregators | 0.70, 0.30 s | 0.59, 0.24 s | 0.95, 0.31 s | |
| Studies that moved in the first 120 s | 2,067 | 5 | 2 | |
| Verdict | **Failed** | **Failed** | **Invalid** for lag, by check 0 | |

No run violated checks 1 to 7. A script killed the leader of shard 3, instead of that of patient 3's shard, and the aggregator of model 4. The runs differ in machines too, so only the counts show a change's own gain.

### What broke first

**Studies never stopped moving.** A release moved its study whenever that evened the loads at all. A small study is a five-thousandth of an aggregator's load, far less than the error in totals that are
0.5 s old. So 40% of the releases moved one, and each time its hospitals located it, connected and downloaded the model. A move now needs a difference of an eighth. `LocateStudies` fell from 889 to 162 calls a second, and the models' traffic from 13.8 to 9.1 MB a round.
By calculation a sixteenth is less than one large study of ten, so the small ones would all have collected on the aggregators that have nine.

**A starved machine kept its groups.** One ledger machine got 40% of the CPU time that it asked for. Its two shards answered last in 66% of the rounds, after 516 ms against the median shard's 69, and opening an attempt took 400 ms there
and 35 on the best. A leader hands over only when it is slow for 2 s at a time, which this one never was.

| Signal | Verdict |
| --- | --- |
| The time to apply entries, which all replicas share | Not built. Reads there took 100 ms and openings 400, so most of the delay was in waiting for the node's archive segments. |
| The scheduler's delay, as in admission | Not built. A node has it because it leads, so leadership would circulate, also among the processes of one busy machine. |
| **Steal time, beside the voters' median** | Chosen. It hardly depends on the role, and is equal for the nodes of one machine. It misses a processor that is simply slower. |

In run 2 the two machines with the most steal time, 34% and 17%, did none of a leader's sending, and the last shard answered after 94 ms. Under the [saturating load](#twice-the-ledger-machines) it gained nothing.

### What stands in the way

In run 2, 12 of the 22 intervals of 10 s outside the fault windows had a transactions' p99 of 115 to 221 ms, and the others up to 1.3 s. The leaders stayed gathered on four machines, which used about 3 of their 8 cores and had on average
up to 1.7 threads waiting for a CPU. The other sixteen were mostly 70 to 90% idle. Nearly whenever a small study's reservation took over 0.8 s, one of 20M patients was running, which takes 1.3 s and occupies every shard at once. But most of those caused no stall,
and the collector's longest pauses were 0.1 to 0.4 s. We did not separate the two. A shard applies one command at a time, so dividing a large reservation into steps between which small commands run is the next thing to try.
No smaller fraction of the workload was run on separate machines. The largest that passes is `many_hospitals.json`, with half the studies and a tenth of the transactions.

### Spreading leaders earlier

We guessed that the idle machines would absorb those bursts. `experiments/earlyspread.patch` spreads the leaders once a node uses 30% of its cores, instead of 80%. In run 3 the ledger took 60% more CPU time a round, and the aggregators, whose code
was the same, 28% more. Every latency was worse, also during the enlargement. Its machines were slower, so the run does not refute the guess. But every transaction then depends on 16 leaders' machines instead of four, and nothing showed a gain, so the patch is not adopted.

The main job passed [with it and without it](#the-earlier-runs), and was faster without.

### One aggregator for 140M patients

`aggregator_restart.json` leaves one restarted aggregator with 93 studies and 2,000 clients without relays. 6ce40762 ran it twice on a busy 32-core machine, with three ledger nodes on tmpfs. Neither run had a violation. **The goal of 2 GB is missed.**

| The aggregator's `GOMEMLIMIT` | Its peak | On time in the fault windows | Admitted | Verdict |
| --- | --- | --- | --- | --- |
| None | 2.32 GB; it was 2.5 | 100% | 99.96% | **Invalid** for lag, and failed the p99 overhead with 2.4 s |
| 1,700 MiB | 1.72 GB | 100% | 56% | **Failed** that, and the overhead with 3.6 s |

So the excess is not only the collector's headroom: with the lower limit, clients missed their joins. Without a limit, the two aggregators had peaked at 1.1 and 1.9 GB before their kills. The 16 of the national run 2 peaked at 1.5 GB on average. We did not profile the heap.

### Against version 3

One pair of `many_hospitals.json --duration 45` ran on the production topology, on a 32-core machine that other work kept busy. 77ec16f0 passed with 417,274 patients for each service CPU second. 54517a6 had 345,143, and **failed** both p99 limits.
**That is 1.2 times, against a goal of 3.** Most rounds of so short a run are first rounds. We did not complete three pairs, so this does not replace the [earlier 1.48](many-hospitals.md#the-ratio).

## Twice the ledger machines

The method was that of [the earlier runs](replica-sets.md#the-doublings-14-and-then-at-most-11), on other machines of 2 cores, with 348144da and the change of 0fc3edbe. Every balance was right. The shares are of 14 s in each run.

| Nodes, callers | 5, 40 | 10, 80 | 20, 80 | 20, without that change |
| --- | --- | --- | --- | --- |
| Million charges a second | 28.2, 23.4 | 50.0, 58.7 | 67.4, 78.8 | 63.6, 79.0 |
| CPU ms a transaction: the ledger's; the tunnel's and the kernel's | 54, 72; 40, 56 | 64, 58; 44, 40 | 89, 74; 77, 56 | 84, 70; 66, 60 |
| Messages; syncs a transaction | 229, 277; 47, 54 | 217, 186; 43, 38 | 349, 269; 71, 55 | 294, 288; 65, 67 |
| Idle %: the mean; the busiest machine | 35, 34; 9, 7 | 27, 22; 8, 12 | 32, 28; 10, 12 | 31, 34; 7, 9 |
| One machine's share of the refusals, % | 100, 100 | 55, 62 | 95, 55 | 73, 57 |

**The gains are 2.1 and 1.3, against a goal of 1.7 for each.** The first is flattered by a slow machine among the first five, which needed about 1.4 times the others' CPU time and led a decision group while a faster one led none.

- **From 10 to 20 nodes, a transaction costs 44% more CPU time**, which alone limits the gain to 1.4. A node sends 2,000 to 2,500 messages and syncs about 450 times a second at either size. With half as many groups on it, each message and sync carries less.
- **One machine is full while the mean is 30% idle**, at every size. A key fixes its decision group, and every transaction needs every shard, so the callers queue at that machine.

The first would need batches that wait, at a cost in latency. The second would need leadership in proportion to each machine's measured speed, and with one group for each node there is nothing finer to move.
