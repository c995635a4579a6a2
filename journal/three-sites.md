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

**None of these has been removed.** The candidates are:

| Change | Saves | State |
| --- | --- | --- |
| A trustee reads the commit from a replica in its zone. An applied commit is final, so that read needs no quorum. | 2 | Not built. The aggregator's parallel read of the study would have to start earlier too. |
| `reserve` reads the open attempt from the leader's own replica | 1 | Not built |
| Start a segment while another is in flight | Up to 2 for each wait | Not built. It writes entries twice. |
| Open the attempt before its slot | 4 | Rejected. An attempt opens only while a client waits, and the benchmark's clients start at the slot. |
| Run all studies in the leaders' site | 4 | Rejected. That site's loss would interrupt every round. |

So no caller uses its `zone` to choose a node yet. Each goes to its group's leader, which is the shortest path for a write or a linearizable read.

## Faults

Single runs on the production topology and a shared machine, with 500,000 patients, 30 or 40 studies, and 100 or 300 transactions a second. A gap is the longest interval
without a release or a decided transaction in the fault's window. Releases are about two a second, so gaps of 2 to 3 s may be the schedule's. etcd was not run.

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
