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
