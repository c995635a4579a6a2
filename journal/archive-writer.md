# Writing the archive

**Problem.** A restore of version 3 rebuilt history from callers' receipts. The replacement is a copy of the committed log outside the nodes. It must
cost under 5% of the service's CPU, keep rounds on time with a location down, and bound what a restore has not seen. This entry covers the writing side.
All timings are from one 32-core machine that seven other jobs kept at a load of 30 to 80, so the counts are reliable and the latencies are not.

## How a new leader learns where the archive ends

| Option | Why not |
| --- | --- |
| List and read the segments | 35 segments a second and 20 to 30 minutes of them are 50,000 names: 50 requests to S3 on the path of every failover |
| An overwritten progress object for each node | Another write each time, and followers would still not know what they may drop |
| A field in Raft's heartbeats | It is lost when all nodes restart, and every group would then need a snapshot before it answers |
| **A mark in the group's own log** | Chosen: one small entry a second for a busy group, durable, and known to every replica |

The mark is itself an entry, so an idle group would have marked its own mark for ever, or kept one entry that pins the node's shared log files.
A mark that directly follows the index it names therefore covers itself. It is stored under one key that exports omit, so no snapshot or replay sees it.

The archiver has no buffer. It reads Raft's log, from memory or disk, and a replica keeps unarchived entries exactly as it keeps those of a slow follower.

## Where the list of locations lives

The first design read the list from the replayed catalog, and archived a change in the old locations before the new one counted. That needs two
commands for each change, and a restore must replay before it knows what to fence. Writing the list as a record to every location *before* the
catalog commits it needs one command and no replay. The price is that a change needs every location that is not declared lost.

Each marker has a random ID from the catalog. With only the ledger's ID in it, two leaders in turn could each have marked their own unshared directory.

## The share that a restore charges

"The highest share ever in force" is simple, but then setting the share to 0 would never help. So each segment states its writer's share, and a restore
takes that of the last one. The first version raised a leader's share whenever a write counted. A property test broke that in nine cases: an old write
counts late, after a newer one that states 0 is stored but not counted. The share now rises only if no later segment has stated another.

## What waits

The gate withholds results, and delays no command, so the state machines and the log are unchanged. Three choices differ from the design:

- **A decision group withholds the admitted set,** and not the commit. No caller uses a patient before it has that set, and so the commit of an
  acknowledged reservation still works during an outage.
- **A new leader waits for its first write** instead of adding up the entries that it inherits. That costs one write after a failover.
- **A round's Open waits by itself.** Overlapping it with the reservation would save one write, a few milliseconds of a 30 s round, but a retry that finds
  the round reserved is answered by a query and would have bypassed the wait.

Withholding had one effect that we did not foresee. A withdrawal of a merged duplicate continues at the kept token that the first shard's *result* names.
During an outage that result never came, so the person was not withdrawn. Such a result now travels with the error.

## Cost

A fifth of `consortium.json`'s rounds and patients, with all of its 2,000 transactions a second, for 60 s. Samples are `perf` at 199 Hz on the three ledger nodes.

| Version | Locations | Segments | Archive's share of the ledger's samples |
| --- | --- | --- | --- |
| First | 1 | 9,073 | Above 12% |
| Ignoring a policy that the cost cannot fit; fewer copies of a model | 2 | 2,141 | About 5% |

We guessed that small transactions would never wait. In the first run nearly all did: the workload has an opt-out policy with no allowance, every
Reserve carries a cost for it, and 0.1% of nothing is nothing. A cost above a policy's capacity admits nobody, and is no longer counted.

The second run spent about 7.3 CPU s on the archive, 3.2% of the service's 231 s: 3.1 s in the two directories' writes and syncs, 2.3 s reading, compressing and
encrypting segments, 1 s on models and 1 s in the gate. It contained no periodic snapshot. We had expected the post-quantum header of each age file to
dominate. At this rate of segments compression costs more, so segments keep the format of backups. A model's time was mostly the copying and clearing of
buffers that grew, and these now start at their final size.

Archiving every model would write 20 MB/s in the full workload. One a minute for each study is half of that at its 30 s period, and far less for faster studies.

## Faults, under 6 studies with a 5 s period and 200 transactions a second

| Fault | Result |
| --- | --- |
| S3 hung for 20 s, then the directory absent for 15 s | 90 of 90 rounds on time, overhead p99 0.38 s, no violation. Both lags were zero again within 15 s. |
| Both locations absent for 70 s | No round, no violation, and the longest orphaned reservation 31 s. Rounds resumed by themselves. |

In the second run each refused transaction still opened, took holds and expired, and so grew the history. A decision group whose share is used now
refuses the Open.

One stuck write at first made a location look failed while it answered all later ones. A location is now judged by its newest answered write.
