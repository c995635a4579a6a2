# Three sites on one machine

**Problem.** A deployment spreads five replicas over three sites, and we could measure that only on borrowed machines. So nobody had counted a round's
WAN round trips, or run the loss of a site as a routine test.

## Emulating the sites

| Option | Outcome |
| --- | --- |
| The kernel's `netem` | Not built. It needs privileges, which the benchmark does not have. |
| Leave the bytes in the sender's socket, and splice them when they are due | Not built. It saves two copies, but ties the bandwidth to the kernel's buffer sizes. |
| The fault proxy, with a delay between zones | Chosen. It already knows both ends of each connection. |

The proxy had a goroutine and an allocation for each delayed chunk. It now has one queue for each direction, and takes a pooled buffer only while a socket is
readable. We did not measure that change by itself. Traffic within a site passes through it too, because a site's partition also separates its nodes from its hospitals.

A directory has no round trip, so the proxy serves each archive location as an S3 bucket. A client shares its connections among buckets, so the delay applies to each
request and not to the connection. The product calls a site a *zone*, which it already had for ledger nodes.

## The round trips of a round

Stage durations are of three rounds of one study, on an aggregator outside the leaders' site, with a round trip of 40 ms and a 400 kB model. The breakdown is from reading
the code. It predates the change that lets a leader pipeline entries by time.

| Stage | ms | Round trips that it must wait for |
| --- | --- | --- |
| `open` | 176 to 186 | To the leader 1, commit 1, archive 2 |
| `join` | 43 | To the clients 1 |
| `reserve` | 287 to 379 | To the leader 1, read of the attempt 1, the shards' commit 1, archive 2, commit of the admitted set 1 |
| `prepare` | 43; 122 in the first round | To the trustees 1 |
| `commit` | 87 to 92 | To the leader 1, commit 1 |
| `unmask` | 180 to 203 | To the trustees 1, from them to the leader 1, its read 1 |
| `release` | 92 to 100 | To the leader 1, commit 1 |

That is 19, or 760 ms. The rest is queueing: a read, an entry or a segment waited for the one in flight. An archive wait is two round trips, because the second location
is at another site, and a listing follows the write. A transaction takes three commits, and one more round trip for each of its two calls from another site.

### Removing round trips

| Change | Saves | State |
| --- | --- | --- |
| The opening does not wait for the archive. An empty Admit, which is sent beside the shards' holds, waits in its place. | 2, and the wait for a segment in flight | Built, and reverted |
| `reserve` reads the open attempt from the leader's own replica | 1 | Built |
| A trustee's read of the commit is answered from the leader's own replica | 1 | Built |
| A trustee reads the commit from a replica in its zone | 1 | Not built. The aggregator's parallel read of the study takes as long, and that replica learns of the commit no earlier than the aggregator. |
| Answer `reserve` before its holds are archived | 2 | Not built. The commit would have to ask each shard whether they are, so a failed shard would block the round. |
| Start a segment while another is in flight | Up to 2 | Not built. It writes entries twice. |
| Open the attempt before its slot | 2 | Rejected. An attempt opens only while a client waits, and the benchmark's clients start at the slot. |
| Run all studies in the leaders' site | 4 | Rejected. That site's loss would interrupt every round. |

A stale read of committed state equals a linearizable one whose reply was delayed, so the two local reads need no new argument. The opening's wait had been kept because a
retry that finds the round reserved would bypass it. It cannot, if the final Admit is proposed only after the empty one's result. The archive simulation passed 300 seeds, and
catches an empty Admit that does not wait at seed 27.

We reverted it all the same, because two tests on real processes failed, which the simulation does not cover. An attempt that was opened and not yet reserved could be
absent from a restored ledger, which then issued its ID again (`TestUploadChargeOfAnUndecidedAttemptIsUnknown`). And a round could open after the archive had failed, until a
write noticed that. We had not shown that agents and trustees are safe with a repeated ID. The code is `experiments/unarchivedopening.patch`.

That leaves 17. With the patch, the medians of one small run, on an aggregator outside the leaders' site, were 89 ms for `open` (176 to 186 before), 300 ms for `reserve` (287 to 379) and 99 ms
for `unmask` (180 to 203). At full size, the local reads alone took the median of `unmask` from 198 to about 110 ms.

A transaction keeps its three commits: 150 ms from the leaders' site, and 232 ms from another. Only [escrow](transaction-batches.md#fewer-commits) would remove one.

### Which node is near

We first planned to have callers choose a node by their `zone`. But a node beside the caller must then cross to the leaders for each step of a call, and a node beside the leaders
is reached with at most one crossing. Calls with a group already went there. A node that is distant from its quorum, and outside the leaders' zone, now names a leader in its response to any other
call, so no caller needs a setting. Its gain was not measured.

## At full size

Single runs on a 32-core machine without other work. **Both failed,** as did [two later ones](#the-catch-up).

| Commit | Outcome |
| --- | --- |
| 75233e30, cut to 170 s | Invalid for lag, with 30% of the rounds on time. |
| 16b3ef1c, whole | Valid, without a violation. All rounds outside fault windows were on time, and 100, 98.5, 100 and 100% within them. The longest reservation was 51 s. The p99s were 5.6 s and 10 s, against 1.5 s and 250 ms. |

The collapse of the first run, and probably of [the earlier ones](fourth-release-runs.md#three-sites), had two causes. We had suspected the proxy, which takes 2.3 to 3.3 cores.

- **The setup outlasted time zero by 25 s.** Its allowance for creating and opening the studies had no term for round trips. The run then began with 50,000 transactions and 125 rounds due at once.
- **Admission's minimum did not know about distance.** Under CPU pressure a limit fell to 64 calls, or two calls of rounds. At 40 ms that is a tenth of the rate that it allows within a site, and below
  the load, so the backlog stayed. The minimum now grows with the lowest recent round trip to a quorum. The two fixes were not measured apart.

That run also stalled for 45 s, because its shortened schedule crashed node 2 within 0.3 s of the site's loss. [No safe rule](absent-voters.md#what-no-safe-rule-can-do) resumes then. The whole workload can
draw that too: the site is killed at model 0's commit, which for about one seed in twenty is within a second of the node's crash.

`pomona-bench check --timeline` shows where the second run's tails arose:

| Seconds | State | Overhead p50; p99, s | Transactions p50; p99, ms | Cores busy |
| --- | --- | --- | --- | --- |
| 0 to 30 | Each study's first round | 1.2 to 2.0; 2.0 to 3.2 | 173 to 589; 281 to 1,795 | Up to 26 |
| 35 to 95 | Steady | 0.8 to 1.2; 1.3 to 1.6 | 166 to 180; 197 to 329 | 20 |
| 140 to 170 | Site 0 is down, and its client calls site 1 | 1.0 to 1.2; 1.4 to 1.9 | 255 to 263; 284 to 374 | 19 to 22 |
| 185 to 225 | Site 0 has returned, and catches up | 2.0 to 4.8; 5 to 19 | 326 to 6,713; up to 8,648 | Up to 29 |

The catch-up decides the verdict. We thought that two nodes replay 70 s of log, at about four cores each, on the machine that the service and the generator already fill. The ledger sheds about half of the transactions, and the
leaders return after 37 s, whereas the window ends after 10 s. With much smaller rounds and half the outage they returned after 6 s. Even a catch-up that harmed nobody would fail the limit while the leaders are
away, because five round trips and the batches' waits take 255 ms. So a pass needs cheaper first rounds, and either a catch-up within 10 s or a transaction of two commits. None of those was built.

The six late rounds of the second window were on the killed aggregator, shortly before their upload deadline. A retry needed a whole join window and half of the training time, so it had to open within 16.5 s of a slot's 30.
It may now halve the join window too, and open until the usual upload deadline. That change came after this run.

## The catch-up

The guess above, that the replay starves the machine, was mostly wrong. In a profile of a smaller load, a returned node replayed about 160 rounds in 14 CPU s, and the full run's stall began with 18 of 32 cores busy.
The leaders' metrics showed more: at the instant at which the transfers began, the leader did not even answer a scrape for several seconds.

| Cause | Change | Its own effect |
| --- | --- | --- |
| All groups share the log's segments. A transfer read each whole segment into a new buffer, for each of 20 groups and two nodes, all at once. | A leader keeps a missing voter's entries for two minutes: in memory up to a limit, and otherwise on disk. It reads for two transfers at a time, into one small buffer each, and skips long gaps. | With 30 studies and an outage of 50 s, the three survivors read 3.0 GB from disks and sockets in the 20 s after the return, and now 0.9 GB. Both runs were starved and **invalid**, so only these counts mean anything. |
| A partition of 30 s already needed snapshots of all decision groups. | The same retention | That site now catches up from the log. |
| Refusals raised the spread level to 2, which put leaders at all three sites. Followers' load then kept it there. | With a distant quorum, only busy cores raise it to 2. A node that leads nothing does not raise it. | Level 2 no longer occurs. In the last 30 s the transactions' median fell from about 300 to 166 ms. |
| Each group returned as soon as its own replica had caught up, to a node that still replayed the others. | A node says in its pings that it is catching up. | All 21 groups return in the same second, instead of over 9 s or more. |
| A start read each segment into a new buffer. | One buffer | Not measured |

These are single runs of the whole workload, on different hosts. The first has only the fourth change, and the rule for nodes that lead nothing. The second also has other changes of that day. **Both failed** three criteria, without a violation.

| | f0628579, before its rebase | 16cb860b | Required |
| --- | --- | --- | --- |
| Overhead p50; p99, s | 1.26; 6.5 | 1.07; 2.9 | 1.5 at p99 |
| Transactions' p99, ms | 4,670 | 1,847 | 250 |
| On time in the four windows, % | 100, 98.7, 100, 100 | 100, 98.0, 100, 100 | 99 |
| Longest reservation, s | 34 | 35 | 60 |
| The leaders return after, s | 37 to 46 | 25 | 10, for the window |
| Steal time, s | 174 | 92 | |

| Seconds | State | Transactions' p50; p99 in each 10 s, before, ms | After |
| --- | --- | --- | --- |
| 10 to 30 | First rounds | 195 to 434; 943 to 2,100 | 197 to 212; 669 to 944 |
| 40 to 90 | Steady | 163 to 179; 206 to 254 | 165 to 168; 193 to 223 |
| 150 to 180 | Site 0 is down | 245 to 247; 268 to 319 | 247 to 251; 279 to 313 |
| 190 to 220 | Site 0 catches up | 634 to 3,866; 3,712 to 6,944 | 355 to 622; 1,365 to 2,424 |
| 260 to 270 | Site 1 catches up | 482; 1,079 | 232; 663 |
| 270 to 300 | After the last fault | 294 to 332; 443 to 781 | 164 to 167; 221 to 273 |

### What still fails

- **The decision groups' snapshots** take until 20 s after the restart. Meanwhile the one disk that all nodes share reads 450 to 490 MB/s and writes 520 to 540, against 30 and 150. Most of a snapshot is models that the receiver already has.
  Sending only the changed values was not built: a value's reference has only a CRC, which must not decide that two values are equal.
- **The first rounds** alone exceed both limits, with 24 to 25 cores busy. Every hospital then downloads each model whole, and every shard gets whole cohorts.
- **The late rounds** started 15 to 25 s before the site was killed. By the schedule, their retries commit just when the crash of a third node stops the ledger, for about 3 s in the first run and 4 s in the second. Starting Raft before the state machines
  have loaded would save about a second of that. It was not built, because the log's retention reads the archive's mark from the loaded state.
- **Five round trips** still take 250 ms while the leaders are at another site than the caller.

Skipping gaps alone would at most have halved the reads, because transactions put an entry of every shard in nearly every block. A shared cache of segments was rejected on paper: the groups start their transfers seconds apart, so it would have to hold the whole log.

## Faults

Single runs on the production topology and a shared machine, with 500,000 patients, 30 or 40 studies, and 100 or 300 transactions a second. A gap is the longest interval
without a release or a decided transaction in the fault's window. Releases are about two a second, so gaps of 2 to 3 s may be the schedule's. [Later runs](site-faults.md#beside-etcd) have etcd beside them.

| Fault | Gap in releases | In transactions |
| --- | --- | --- |
| No traffic between sites 0 and 1 | 2.9 s | 0.09 s |
| The leaders' site can receive, and not send | 5.4 s | 1.5 s |
| Site 1 is slow | 2.4 s | 0.10 s |
| The link between sites 0 and 1 flaps | 2.5 s | 0.09 s |

That run had no violation, no reservation beyond 7 s, and a p99 overhead of 1.17 s. It **failed** two criteria. Transactions' p99 was 352 ms. And five rounds that started in the
first window were lost to the second fault: a cut-off aggregator keeps its lease for 5 s, and a period of 15 s leaves no time for a retry.

### A site's loss, and then a crash

| Site 0 is killed, and node 3 crashes | Gap in releases; in transactions | Result |
| --- | --- | --- |
| 1.5 s later. Site 1 is also cut off before site 0 returns. | 46 s; 43 s | **Failed**, with reservations of 64 s |
| 11.5 s later | 18 s; 16 s, until site 0 returned | **Failed**, without a violation |
| The same, with a proxy's status 502 taken as a refusal | 4.5 s; 1.8 s | **Invalid**, with 55% steal time, and without a violation |

We first blamed the overlap of the faults. The cause was the proxy: a node recognized an ended peer only by the kernel's errors, so it recorded the site as
[absent](absent-voters.md) after 30 s instead of one. A crash that precedes that record still stops the groups until the site returns. We did not repeat the first row.

## Other single runs

- **A reboot differs from a crash** once the nodes have boot records (`--same-boot-directory`). With all five nodes killed at once and one down for 20 s, transactions had a gap of 1.9 s after `kill`, and of 21 s after `reboot`, as
  [proof 1](absent-voters.md#what-no-safe-rule-can-do) requires. The reboot run **failed** one criterion. A first one, with 59% steal time, was discarded.
- **`consortium_failover.json`, cut to 150 s,** at f663e669 on the quiet machine: every round was on time, and no fault had a gap above 1.4 s in releases or 0.2 s in transactions. It **failed** the transactions' limit, with 284 ms, because of seconds 20 to 40,
  which are a third of the time outside that cut's windows. Its p99 overhead in fault windows was 16 s, from rounds that began in the first window and lost their aggregator to the second fault, 25 s later. The rounds that began in each
  5 s after that kill had a p99 of at most 1.4 s. The whole workload, whose faults are 70 s apart, was not run.
