# The main job through a site's power loss, and its restore

## Questions for separate machines

One 32-core machine cannot run 2,000 clients a study, or drop unsynced writes. [Earlier runs](full-size-runs.md) had either the full load without a fault, or three sites with 64 clients a study. None was restored.

1. When the site that leads the ledger's groups loses power under the full load, does the checker find a violation? How long do rounds stop, how many are lost or have few clients, and do holds end within 60 s?
2. What does `status` say? Does the site catch up when it returns, and what does that cost the others?
3. After the loss of every ledger node, how long does a restore from that archive take, and with how much memory?
4. Does the restored ledger have every released version, does it understate any patient's spend, and do rounds continue on it?

## The run

A model tester ran commit 1f946eb1 once on separate virtual machines, for 145 core-hours. Their speeds differ by up to a factor of two, and their network uses their own cores.
The load was `ceiling_4mb.json` with relays, for 300 s: 150 studies of 2,000 clients, 14M patients, and 2,000 transactions a second from site 0. The sites were 40 ms apart.

| Site | Ledger nodes, 8 cores | Aggregators, 4 cores | Trustees, 2 cores | Archive locations | Generators, 8 cores |
| --- | --- | --- | --- | --- | --- |
| 0 | 1 and 4 | 4 | 2 | One S3 server | 18 |
| 1 | 2 and 5 | 4 | 2 | The same | 18 |
| 2 | 3 | 4 | 3 | The same | 24 |

Node 1 led all 21 groups. At second 90 all nine servers of site 0 were cut off and lost power, and at 160 they restarted. Unsynced writes were dropped, except the S3 server's. The hospitals kept running.

**The checker found no violation. The run failed all four of its criteria, and is invalid,** because the generators' lag had a p99 of 1.9 s against a limit of 0.25.
That applies to every figure of the next section, except those from one machine. Steal time averaged 19% on the ledger machines, 12% on the aggregators' and 14% on the generators'.
The trustees' reveals were not observed, and 13,867 budget reads and the order of 20 releases and their commits were unchecked.

## The power loss

| | Measured | To pass |
| --- | --- | --- |
| Rounds released | 1,223 of 1,500 | |
| On time outside the fault window; in it | **70%**; 87% | 99% outside |
| Patients admitted | **98.8%** | 99% |
| Overhead outside the window, p99 | **27.7 s** | 5 s |
| Transactions outside the window, p99 | **10 s**, their timeout | 250 ms |
| Longest gap in the window: releases; transactions | 3.5 s; 1.6 s | |
| Longest orphan reservation | 40.7 s | 60 s |

| Rounds due at seconds | Released | Lost | Released with under 1,850 survivors; the fewest | A round, p50 | Transactions' p99 in each 10 s |
| --- | --- | --- | --- | --- | --- |
| 0 to 80, before the loss | 393 | 4 | 13; 154 | 12.4 s | 279 to 929 ms |
| 80 to 90, open at the loss | 43 | 10 | 6; 1,450 | 14.4 s | 541 ms |
| 90 to 160, without site 0 | 312 | 34 | 41; 1,334 | 18.6 s | In the window |
| 160 to 180, as it returns | 94 | 10 | 1; 1,744 | 24.1 s | 552 ms after the window |
| 180 to 300, as it catches up | 381 | 219 | 14; 1,429 | 19.2 s | 10 s, but 4.3 and 1.2 s from 270 to 290 |

**The failover was quick.** All groups had a leader in site 1 by second 93, and the lost aggregators' studies moved from second 96. Ten of the rounds that were open at the loss were never released.

**One aggregator accounts for 43 of the 44 rounds lost from second 90 to 180,** and for all four before. Its machine had about 55% steal time, and it took six more studies at the loss.
It then committed nothing from second 119 to 203, although its steal time fell to 1%. It received up to 448 MB/s meanwhile, and the others about 50 to 190.

- Relays found it silent 552 times, and each time sent their clients to it directly. That is 2,000 uploads a round in place of 60, and probably sustained the overload. The benchmark's replays add traffic too, and we did not separate the two.
- It gave up no study until second 196. Balancing moves a study at its release, and it released none.
- On one machine, with commit a90070d7, an aggregator whose link was capped at half its need committed at most two rounds in a minute. It kept all its studies in one run, and half in another.
  In two runs that lifted the cap, it recovered within 20 s, so the lasting overload was not reproduced.

**The return cost more than the outage, but one slow machine confounds it.** From second 160 to 180 the leader, node 2, sent 235 to 264 MB/s instead of 90. Its steal time then rose from 1% to mostly 54 to 67%, and stayed high until second 300.
While site 0's replicas were recovering, every commit needed that node. The ledger or an aggregator shed 187 of the 219 lost rounds.

| Second | The catch-up |
| --- | --- |
| 171 to 232 | Site 0's shards recover from the log: node 1's by 180, and node 4's by 232. |
| 189 to 205 | The leaders leave node 2. |
| 224 to 280 | Its eight replicas of decision groups recover, six of them from node 2's snapshots. |
| 234 to 236 | All leaders return to node 2, which still has over 30% steal time. Of the 150 rounds due from 230 to 260, 119 are lost. |
| 249 to 319 | All eight then need a further snapshot. |
| 285 to 294 | The leaders return to node 1. |
| 313 | No archive location has a lag. |

### What `status` said

It ran every 5 to 10 s, and took up to 5 s during the outage.

- It exited with 1 only at second 94, because four aggregators held leases and did not answer. From then on it said "The cluster is ready", also while most rounds were shed.
- It named the unreachable nodes and trustees, the recovering replicas, the overloaded node and aggregator, and what they had shed.
- It showed both working archive locations as failed at seconds 104 and 112, with the lost one's error, and then with its lag, of up to 181 s. Commit e0b6e6c8 addresses that, and has not run at this size.
- Once, while leaders moved, it counted 92,156 records of history in place of about 368,000.

## The restore

The generators were gone by then. A separate program read the ledger, and then ran 10 studies of 9 clients and 1M parameters, transactions, enrollments, withdrawals and pins.
Under that load all five ledger nodes were cut off and lost power. Their data was deleted, and their configurations were replaced by the originals. The [procedure](../docs/operator/backup.md#restoring) then worked as written.
The ledger had 5.5 to 6.6 GB on each node, and each location 7.2 GB. Page caches were dropped first, and the sites stayed 40 ms apart.

| Step | Time | Peak memory |
| --- | --- | --- |
| `restore prepare`, in site 0 | 135 s, with 169 CPU s | 2.9 GB |
| `restore apply`, on all nodes at once | 28 and 44 s in site 0, and 54 to 58 s elsewhere | 0.3 to 0.4 GB |
| From the start of `prepare` to the first budget read | 196 s | |
| To the first new version of all 10 studies | 201 s | |
| To the end of `status --wait` | **204 s** | 3.7 GB on node 1 and 1.8 GB on the others, over the next four minutes |

That misses the goal of 120 s, which [one machine with a directory](../docs/performance.md#restore) meets in 50 to 56 s. We did not profile it.

| Compared before and after | Result |
| --- | --- |
| All 14M balances | None rose. Each patient outside the load lost exactly the share of 0.1%, or has nothing left. |
| 20,000 patients' committed spend, 200 of them with statements | Equal but for the share. One statement showed the patient's earlier transactions under "restores", because less than the share had remained. |
| 2,000 patients of 19,827 acknowledged transactions | Each was charged at least those and the share. `prepare` charged 2,270 holds in full. |
| The 150 studies, of which 10 were paused and 10 stopped | The same state, round and spend. All 450 retained versions have the same SHA-256. Their last release was about 14 minutes before the loss. |
| The 10 studies that were running | Every version that had been read was charged, and no number got a second model. **Six lost their newest 1 to 7 versions,** all from the last 40 s, as the procedure allows. One round was skipped. |
| 711 enrollments, 354 withdrawals and 15 pins | All kept |
| `audit verify --full` | Intact |

**Rounds continued without a restart of any aggregator, trustee or agent.** The 130 running studies of the main job each released a further version within 36 s of getting 9 clients.
A further checked load of 20 studies with 64 clients, on 1M new patients, had all 60 rounds on time and no violation. It failed the transactions' limit, with a p99 of 283 ms.

Statements were slow before and after the restore. With 64 requested at once, about 200 took 40 to 75 s, together with 22,000 plain budget reads. So the sample of statements is small.

## Still open

- The same run on machines without steal time, which would show what a site's return costs by itself.
- A restore after a loss under the full load. This one had the full data and a small load.
