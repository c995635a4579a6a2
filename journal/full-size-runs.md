# Full-size runs of version 5

## Questions for separate machines

One 32-core machine can run the consortium only with 64 clients a study. It can run three sites only through a proxy, with one disk for all nodes, and it cannot drop unsynced writes.

1. With 2,000 clients a study, how long is a round beside its limit, what do the machines wait for, and how many clients survive each round? [The last table](where-the-time-goes.md#the-main-job-at-full-size) is of older code.
2. When the leading site of three silently loses power, another ledger machine reboots meanwhile, and a second site is later cut off, does every promise hold? Which rounds are lost, and why? No such run has had a verdict.

Both are asked before and after the next changes of coordination.

Every figure is from one run, on separate virtual machines whose speeds differ by up to a factor of two. Their network is a tunnel that uses their own cores, with a round trip of at least 2 ms.
TLS and fsync were on, disks were uncapped, and the ledger had 5 replicas, 16 shards and 4 decision groups.

## The main job, before

`ceiling_4mb.json --relays --duration 150` has 150 studies, each with 2,000 clients, 3M patients and 1M parameters every 30 s, and 2,000 transactions a second. It ran on 5 ledger machines of 8 cores,
12 aggregators of 4, 7 trustees of 2, one S3 server and 60 generators of 8, for 64 core-hours. **Commit f5860fec passed**, with all 750 rounds on time, a p99 overhead of 1.67 s and no violation.

    pomona-bench fleet workloads/ceiling_4mb.json --duration 150 --relays --hospital-groups 10 --heap-mib 6000 --report report.json ...
    pomona-bench breakdown report.json

| | | | | |
| --- | --- | --- | --- | --- |
| **Duration** | **Measured** | **Limit** | **Ratio** | **How the limit was counted** |
| A round, median (p99 18.9 s) | 18.4 s | 7.0 s | 2.6 | The longest training, 6.0 s. The relays' 124 MB into one aggregator at 150 MB/s, 0.83 s. 14 round trips, 0.04 s. Unmasking on 4 cores, 0.07 s. The sum to four followers, 0.06 s. |
| From the close of uploads to the version | 0.43 s | 0.15 s | 2.9 | The last two terms, and their round trips |
| The aggregator's CPU a round | 1.48 s | 0.44 s | 3.4 | At least 2,730 masks at [0.1 ns a word](vector-kernels.md), and TLS for 124 MB in and 69 MB out |
| The ledger's CPU a round | 1.07 s | 0.16 s | 6.7 | [Its roofline](ledger-profile.md#roofline), with the round's 400 transactions |
| **Finished, s after the start** | **Half** | **90%** | **The last** | **Why the last were last** |
| Clients have the model | 0.063 | 0.072 | 0.086 | No tail: no hospital was last in over 5% of the rounds. |
| Clients are admitted | 3.23 | 3.24 | 3.26 | Waiting for others: about 25 never join, so joining closes at its timeout of 3 s. The reservation takes 0.20 s. |
| Clients have trained | 6.54 | 8.69 | 9.23 | More work: training takes 0.6 to 6 s. |
| Clients have uploaded | 6.56 | 8.71 | 9.26 | The same |
| Relays have delivered | 11.4 | 16.3 | 16.5 | A fault: about 50 clients drop out silently, and their relays wait until shortly before the deadline. No hospital was last in over 3% of the rounds. |
| Uploads close; the version is read | | | 18.0; 18.4 | The aggregator waits for the same 50. Then prepare 0.03 s, commit 0.08, unmask 0.22, release and the reader's poll 0.10. |
| **Answered, ms after the call** | **Half** | **90%** | **The last** | |
| Shards reserve | 81 | 85 | 85 | No tail: one node leads all shards, and their results wait for the archive. |
| Trustees sign | 35 | 51 | 51 | A slower machine: the trustee that was last in 49% of the rounds used 35% more CPU time than the mean. A round needs only five of seven. |
| Trustees reveal | 11 | 43 | 43 | None was last in over 24%. A round needs only three. |
| **Single requests, ms** | **p50** | **p99** | | |
| The announcement and the model | 65 | 1,318 | | |
| An upload to the relay | 3.2 | 17 | | |
| A direct transaction | 50 | 199 | | 65 to 198 in each 5 s, but 854 in the third. The leading machine then had 59 to 71% of its CPU time stolen, and handed its groups over at second 12. |
| A budget read | 25 | 98 | | |
| **% of the time** | **Computing** | **Sending** | **On disk** | **Waiting, and for what** |
| The first 90% of a round's clients | 16.5, nearly all training | 1 | 0 | 82.5: for the join timeout and the reservation 17, at the relay 39, for the upload deadline 24, for the release 2.5 |
| Ledger machines | 11 | 6.2 | 1.6 | 80 for work; 1 more is the kernel's workers. Some thread waits for a CPU 6% of the time, and for the disk 5%. The one that leads is 40% busy, and sends 117 MB/s. |
| Aggregator machines | 14 | 9 | 0 | 75 for work, and 1 likewise. Unmasking is half of the aggregator's own time. |
| Trustee machines | 4.2 | 4.1 | 0 | 92 for work |
| Generator machines, with the relays | 30 | 6.4 | 0 | 64 for work |

The limits are those of [the last table](where-the-time-goes.md#the-main-job-at-full-size), and so is the method, except that only two aggregators were profiled. Waiting for work includes steal time, which was
8.5% of the ledger machines' time, 6% of the aggregators', 1.5% of the trustees' and 4% of the generators'. That is more than in the last table, so its lower CPU times do not show a regression.

**The machines mostly wait, and 11.7 of the 18.4 s are two timeouts.** The service's own stages add up to 0.7 s.

| Of 750 rounds | Least | 1% | Median | 99% | Most |
| --- | --- | --- | --- | --- | --- |
| The round, s | 18.2 | 18.3 | 18.4 | 18.9 | 19.7 |
| Clients that joined, of 2,000 | 1,946 | 1,963 | 1,975 | 1,987 | 1,991 |
| Survivors | 1,816 | 1,904 | 1,925 | 1,944 | 1,957 |

The workload's dropouts allow a mean of 1,925 survivors, so a shorter round must keep that.

- **Waiting also loses clients.** A relay with a dropout sends its sum about 1.5 s before the deadline. Three such sums, of 113, 45 and 16 clients, took 1.9 to 3.3 s and were refused, although the rounds had been idle since second 9.3.
  All three went to the aggregator whose machine had 33% steal time.
- **Leaders follow steal time, in both directions.** Under the load all 21 groups moved at second 12, and back at second 132, when the first machine's share had fallen for 10 s. The second move took that interval's p99 to 155 ms.

## The main job, after

The command and the layout were the same, on other machines, of which at least some lacked AVX-512, for 70 core-hours. **Commit 086009e6 passed**, with all 750 rounds on time, a p99 overhead of 1.80 s and no violation.
Clients sent as soon as they had trained. Every build of version 5 in this section had extra log lines, which counted postponements and overdue clients.

| | | | | |
| --- | --- | --- | --- | --- |
| **Duration** | **Measured** | **Limit** | **Ratio** | **How the limit was counted** |
| A round, median (p99 12.2 s) | 11.2 s | 7.0 s | 1.6 | As [before](#the-main-job-before), in all four rows |
| From the close of uploads to the version | 0.43 s | 0.15 s | 2.9 | |
| The aggregator's CPU a round | 1.64 s | 0.44 s | 3.7 | |
| The ledger's CPU a round | 1.05 s | 0.16 s | 6.6 | |
| **Finished, s after the start** | **Half** | **90%** | **The last** | **Why the last were last** |
| Clients have the model | 0.042 | 0.051 | 0.068 | No tail: no hospital was last in over 7% of the rounds. |
| Clients are admitted | 3.18 | 3.19 | 3.21 | Waiting for others: about 25 never join, so joining closes at its timeout of 3 s. The reservation takes 0.17 s. |
| Clients have trained | 6.50 | 8.65 | 9.19 | More work: training takes 0.6 to 6 s. |
| Clients have uploaded | 6.52 | 8.67 | 9.22 | The same |
| Relays have delivered | 9.87 | 10.0 | 10.3 | A fault: a relay with a silent client waits until 0.5 s after that client's declared time. No hospital was last in over 3% of the rounds. |
| Uploads close; the version is read | | | 10.7; 11.2 | The rest of the same clients' grace period. Then prepare 0.03 s, commit 0.06, unmask 0.27, release and the reader's poll 0.08. |
| **Answered, ms after the call** | **Half** | **90%** | **The last** | |
| Shards reserve | 57 | 71 | 73 | No tail |
| Trustees sign | 28 | 36 | 36 | None was last in over 22% of the rounds. |
| Trustees reveal | 10 | 28 | 28 | None was last in over 20%. |
| **Single requests, ms** | **p50** | **p99** | | |
| The announcement and the model | 43 | 976 | | |
| An upload to the relay | 3.2 | 17 | | |
| A direct transaction | 35 | 76 | | 46 to 129 in each 5 s, but 191 and 169 around seconds 8 and 11, when all groups changed their leader. |
| A budget read | 18 | 58 | | |
| **% of the time** | **Computing** | **Sending** | **On disk** | **Waiting, and for what** |
| The first 90% of a round's clients | 27, nearly all training | 1 | 0 | 72: for the join timeout and the reservation 27, at the relay 30, for uploads to close 10, for the release 4 |
| Ledger machines | 9.5 | 5.3 | 1.3 | 83 for work. The one that leads is 40% busy, and sends 137 MB/s. |
| Aggregator machines | 11 | 7.6 | 0 | 81 for work |
| Trustee machines | 4.0 | 3.9 | 0 | 92 for work |
| Generator machines, with the relays | 39 | 6.5 | 0 | 54 for work |

**Of the 4.2 s above the limit, 3 s are the join timeout.** The grace period for silent clients is most of the rest. The CPU times show no gain, but they are from other processors.

Three more runs shared one earlier set of machines with far more steal time, for 187 core-hours. Only they compare two builds.

| | 53c76b33, with its own `pomona-bench` | 09898995 | 09898995 with `--fixed-send-times` | 086009e6, as above |
| --- | --- | --- | --- | --- |
| Steal time: ledger, aggregators, generators | 14, 14, 13% | 18, 14, 12% | 9, 18, 15% | 1, 2, 3% |
| Verdict | **Failed** the transactions' limit | **Failed** both latency limits | **Invalid**, and ended before its check | Passed |
| Violations; rounds released | 0; 750 | 0; 750 | Unknown; 734 | 0; 750 |
| A round, p50 and p99 | 18.5, 20.1 s | 11.7, 18.7 s | 18.6, 19.7 s | 11.2, 12.2 s |
| Survivors: mean, least | 1,923.9, 1,716 | 1,924.8, 1,901 | 1,762, 1,472 | 1,924.8, 1,901 |
| Clients that had their upload ready, and were omitted | At least 544, in 16 sums refused at the deadline | 0 | Unknown | 0 |
| Attempts that ran to the upload deadline | All | 13 | 556 of 766 | 0 |
| `PostponeUpload` calls: at relays, at aggregators | | 1,291, 70 | 130,749, 26,582 | 45, 4 |
| `ReportOverdueClient` calls | | 37,473 | 57,514 | 37,470 |
| Overhead, p99 | 2.67 s | 5.25 s | Unknown | 1.80 s |
| Transactions, p99 | 839 ms | 462 ms | Unknown | 76 ms |
| CPU a round: ledger, aggregators | 1.41, 1.41 s | 1.11, 1.48 s | Unknown | 1.05, 1.64 s |

- **With 09898995, 128 rounds closed 1 to 6 s late because a relay held its sum.** After one transfer of over 1 s, its margin no longer fitted twice. 8f7ffa31 changed that rule. The last run had no such round, but also few such transfers.
- **Each of the 13 rounds that ran to the deadline waited for one client** that had postponed at its relay, and never delivered. Most were on generators with high steal time.
- **The agents' default timing has no valid full-size run.** Seven generators with 33 to 62% steal time fell behind, and were still working off their backlog at second 300. Their clients postponed, and then missed the deadline.
  The 209 rounds that ended within 17 s had a median of 12.9 s.

## Three sites, before

`three_sites.json` has the same studies with 64 clients each and no relays, for 300 s. It ran on 5 ledger machines of 8 cores, 9 aggregators of 4, 7 trustees of 2 and 12 generators of 8, dealt to three sites
40 ms apart, for 34 core-hours. Each site had a third of the hospitals and one S3 server. All `s3://` locations share an endpoint, so a proxy on each ledger machine routed requests by bucket.
The transactions came from site 0. The build was 99751ecd, whose service is that of f5860fec.

| Second | Fault |
| --- | --- |
| 80 to 151 | Site 0, which leads, loses power silently: its two ledger nodes, three aggregators and S3 server, and one trustee. Unsynced writes are dropped, except the S3 server's. The trigger was the time, not a commit. |
| 126 | Site 2's only ledger machine loses power, and restarts within a second. |
| 232 to 262 | Site 1's ledger nodes, aggregators and S3 server are cut off. |

The hospitals and the other trustees kept running, as the workload defines. Site 0 has three trustees, so its complete loss would have stopped every round.

**The run is valid, and has no violation. It failed both latency limits.** As in every run of `fleet`, the trustees' reveals were not observed. The check took under a minute, and no generator used over 8 GB.

| | Measured | To pass |
| --- | --- | --- |
| All rounds: released, and on time | 1,474 of 1,500, or 98.3%, for both | |
| On time outside the fault windows; of those that start in each | 100%; 100% | 99% |
| Patients admitted | 99.84% | 99% |
| A round, p50 and p99 | 18.5, 27.5 s | |
| Survivors of 64: median, 1%, least | 62, 57, 40 | |
| Overhead outside the windows, p50 and p99 | 1.36, **3.97 s** | 1.5 s |
| Transactions outside the windows, p99 | **996 ms** | 250 ms |
| Transactions of the whole run, p50 and p99 | 223, 5,471 ms | |
| Longest gap in releases; in transactions | 5.9 s; 3.3 s | |
| Longest orphan reservation | 35 s | 60 s |

**All 26 lost rounds have one cause**, 13 at each site's fault. They had started 10 to 17 s before it on one of that site's aggregators, and were waiting for the upload deadline. The lease expired 5 s after the fault,
when the slots were 15 to 22 s old. The new aggregator then made no retry, or in two cases opened one too late. It retried 35 younger rounds in time. No criterion counts the 26, because they start before a window and end in it.
The reboot lost no round.

**Three more rounds were released without a third of their clients**, with 41 to 43 joins. Each was a study's first round on a new aggregator, 18 or 19 s after a fault, and the study had been idle at the fault.
That is about one site's hospitals. We did not find the cause.

| Seconds | State | The leader sends, MB/s | Transactions' p99 in each 10 s, ms |
| --- | --- | --- | --- |
| 0 to 50 | First rounds. All groups change their leader at 15, within the site. | Up to 227 | 511 to 1,961 |
| 50 to 80 | Steady | 120 | 201 to 260 |
| 80 to 160 | Node 2 leads 1.4 s after the loss. The lost voters are recorded as absent at 111. After the reboot the groups have leaders by 130, and refuse about 870 calls. | | In a window |
| 160 to 200 | Site 0's shards catch up by 173, and its decision groups install snapshots at 185 to 190. The leaders return at 199. | 265 to 305 | 292 to 1,091 |
| 200 to 230 | Site 0's archive location is filled, until 227. | 241 to 287 | 737 to 1,128 |
| 270 to 300 | After the partition. An archive location still lags. | 197 to 252 | 213 to 397 |

The slow intervals are mostly those in which the leader sends twice its steady traffic, and these machines' network costs CPU time. We did not separate snapshots from the archive's copies. One follower had 19% steal time, and the other ledger machines 2 to 5%.

## Three sites, after

The load, the layout and the faults were the same. Three builds ran in turn on one set of machines without AVX-512, for 93 core-hours. Version 4 was driven by the `pomona-bench` of 99751ecd, with its client library,
because its own checker runs out of memory. 086009e6 differs from 06b7d517 mainly in that large commands skip the node's window between sites.

**No run has a violation, and none passed.**

| | 53c76b33 | 06b7d517 | 086009e6 | To pass |
| --- | --- | --- | --- | --- |
| Steal time of the worst ledger machine | 6%, leading | 3% | **36%**, mostly following | |
| All 1,500 rounds: released, and on time | 1,468, or 97.9% | 1,500 | 1,481, or 98.7% | |
| On time outside the fault windows; in the worst window | 99.5%; 100% | 100%; 100% | 100%; **72%** | 99% |
| Patients admitted | 99.62% | 99.83% | 99.91% | 99% |
| A round, p50 and p99 | 18.6, 27.6 s | 11.1, 24.8 s | 11.0, 21.3 s | |
| Survivors of 64: mean, least | 61.3, 3 | 61.5, 12 | 61.5, 46 | |
| Rounds with under 57 joins: a study's first; after a fault | 0; 11 | 6; 0 | 6; 0 | |
| Clients that had their upload ready, and were omitted | Not counted | 0 | 0 | |
| The reservation and the commit, p50 | 0.65, 0.25 s | 0.58, 0.30 s | 0.46, 0.18 s | |
| Overhead outside the windows, p50 and p99 | 1.76, **9.88 s** | 1.69, **5.09 s** | 1.36, **4.99 s** | 1.5 s |
| Transactions outside the windows, p99 | **5,823 ms** | **523 ms** | **1,510 ms** | 250 ms |
| Longest gap in releases; in transactions | 5.0; 3.7 s | 5.1; 4.7 s | 6.7; 4.2 s | |
| The service's CPU a round | 1.82 s | 1.52 s | 1.59 s | |
| **Transactions' p99 in each 10 s, ms** | | | | **What the leader does** |
| 0 to 40 | 594 to 2,114 | 353 to 450 | 304 to 746 | First rounds, at up to 224 MB/s |
| 40 to 80 | 262 to 464 | 188 to 217 | 175 to 199 | Steady, at 110 to 160 MB/s |
| 160 to 190 | 695 to 1,762 | 344 to 578 | 361 to 716 | Site 0 catches up, at 216 to 313 MB/s |
| 190 to 200 | 554 | 964 | 3,238 | The leaders return. In version 5 about half of them move again a second later. |
| 200 to 230 | 912 to 1,348 | 202 to 312 | 213 to 266 | An archive location is filled |
| 270 to 300 | 832 to 10,001 | 327 to 601 | 285 to 532 | Site 1 catches up, at 179 to 298 MB/s |

- **A site's loss no longer costs rounds or hospitals.** Version 4 lost 29 rounds at the two onsets, and three during the catch-up. Version 5 lost none at either.
- **086009e6 shed 19 rounds at seconds 130 to 140,** after the reboot, with the network as the bottleneck. Only three nodes were up, so every commit needed a machine that had 55% steal time, and it had won nine groups.
  Each round gave its slot up within 2.3 s, although none was shed after second 141. One run cannot separate the build from the machine.
- **First rounds lose clients without a fault.** With 06b7d517, six studies opened within 1.4 s on one aggregator. It sent a flat 300 to 410 MB/s for six seconds, and joining closed with 13 to 51 clients.
  With 086009e6, four on one aggregator and two on another had 46 to 56, and the first of those machines had high steal time. We did not find out whether version 4's run was spared by its placement of studies.
  The clients [downloaded before they joined](bugs/download-before-join-omits-hospitals.md), which `Run` and the agent never did.
- **The overhead's p99 is higher than before, although rounds are shorter.** Overhead now counts from the last declared time, and no longer from the deadline. The slowest rounds outside the windows were mostly first rounds,
  whose uploads took up to 10.9 s instead of 7.4. Even the median is at the limit.
- **[Explained later](bugs/working-location-lags-beside-a-failed-one.md):** with 99751ecd and 06b7d517, `status` showed site 1's archive location as up, with a lag that grew to over 120 s while site 0's was down. With version 4 it had no lag.
