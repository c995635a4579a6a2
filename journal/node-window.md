# One window for a node's large commands

## Problem

With [gathered leaders](gathered-leaders.md), transactions of `consortium.json` had a p99 of 64 to 75 ms in good runs and 327 in a bad one, against a goal of 50.
`aligned_exhausted.json` is the hard case, with a goal of 100 ms: 90 studies reserve in the same instant, beside 1,000 transactions a second of up to 1,000 patients, 80% of them exhausted.
Its first draft had 500 a second and 20 large studies, and a p99 of 95 ms. It was made harder before any change.

**The second goal is met, with 49 to 58 ms. The first is not.**

## Method

A temporary build logged each transaction's steps in the client and the ledger. It also logged each slow entry's queueing, replication and application, each slow sync,
every wait at the archive's gate and in admission, and the oversleep of a goroutine in every process. We took CPU profiles, and no execution trace.

All runs use the production topology. Unless stated, they alternated on a quiet 32-core machine. Traced runs were **stopped without a verdict**, those of `consortium.json` after 45 or 48 s.
That is mostly first rounds, whose sets and models are whole, so their p99 is above a full run's.

## What a slow transaction waits for

| `consortium.json`, mean ms | Lag | To the handler | Tick and shards | Opening | Response | To the handler | Commit | Response |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All, in the best run before (p99 78 ms) | 0.8 | 3.5 | 10.9 | 4.1 | 1.4 | 2.4 | 7.7 | 1.2 |
| Its slowest 1% | 1.3 | 6.5 | 29.4 | 19.0 | 6.4 | 5.1 | 19.0 | 3.9 |
| The slowest 1% of the worst run (p99 218 ms) | 1.2 | 5.5 | 132.9 | 57.5 | 9.3 | 5.8 | 65.7 | 3.0 |

| Suspect | Evidence |
| --- | --- |
| **Large entries on the disks** | A shard's entry that took over 15 ms spent 16 ms in replication, 1 in the apply queue and 2 in being applied. In the worst run that was 30 ms, and syncs took up to 147 ms on a machine with no steal time. |
| **The machine's cores** | A goroutine that sleeps for 5 ms took over 10 ms 60 to 110 times a run in each process that we looked at, the transactions' client included. The machine was under half busy on average. |
| **Leaders that the setup has spread** | In 4 of 6 runs of one series. The first second then had a p99 of 215 to 277 ms, and otherwise 67 or 90. |
| A large command being applied | Second to replication even at aligned starts: 5 ms in the queue and 5 being applied, beside 24, on a shared machine. So we did not divide reservations into steps. |
| The archive's gate | Its waits at shards were as many as the rounds' commands, so transactions hardly wait there. |
| Admission | At most 11 reservations of a run waited, for up to 8 ms |
| The node's loop | About 250 passes of a run took over 2 ms, and the longest 12 to 22 |
| The collector | A collection of the leader ends every 2 s, and did so in 3 of the 15 worst quarter seconds |

The run with 327 ms left only its report, so **its cause is not established**. Its rounds' openings and commits also had a p99 of 0.2 s, and its reads only 48 ms.
Reads need no sync. That fits the worst run above, in which the disk that five nodes share was slow.

## Changes

**One window.** [The earlier window](large-entries.md) is for one group, and counts bytes. But a round sends 16 entries of 115 to 230 kB to 16 groups at once, which are 9 to 18 MB on five disks.
While small transactions arrive, all large commands of a node now pass one window of 512 KiB. Each counts as at least a quarter of it, and leaves when it is applied, or after 20 ms.

A fixed window would be a hidden limit of 200 commands a second on a slow disk or between sites. A deadline for each command would release the rest of a burst at once. So the window is at least a 48th of its backlog.
We calculated a wait of at most a second, which was wrong for a burst: its window shrinks as it drains. A model tester ran 150 aligned studies on three sites, with 10 transactions a second. The p99 overhead was 3.5 s instead of 1.5,
healthy shards missed their timeout, and the transactions gained nothing. So the window no longer applies when the quorum is over 4 ms away, and no command waits for more than 0.6 s, the longest wait of the runs below, which precede that change.

**A refused upload is no saturation.** Creating 150 studies at once overflows admission's bound on unread bodies, at any capacity. Those refusals spread the leaders just as the uploads ended, and they gathered 7 s into the load.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| The window | `consortium.json`, traced: p99, ms | 125, 78, 218 | 77, 75, 71 |
| | Shards' entries that took over 15 ms | 4,241, 2,965, 12,587 | 1,531, 1,297, 1,551 |
| | `aligned_exhausted.json`, traced for 26 s on 20 cores of a shared machine: p99, ms | 202 | 98 with 1 MiB, 99 with 512 KiB; 157 with the final code |
| Uploads do not spread leaders | `consortium.json`, traced: runs whose leaders spread; the first second's p99, ms | 3 of 3; 205, 158, 146 | 0 of 3; 68, 84, 51 |
| | The ledger's CPU, s a second | 4.84, 4.85, 4.85 | 4.21, 4.18, 4.11 |
| Both | `aligned_exhausted.json --duration 38`, in which all runs passed: p99, ms | 95, 105, 120 | **49, 56, 58** |
| | Overhead p99, s | 1.24, 0.95, 1.05 | 1.04, 1.13, 1.12 |
| | Service CPU s a round | 0.62, 0.63, 0.65 | 0.63, 0.64, 0.66 |

The runs after the second change also had the generator at a lower priority, as below, so its own gain is only the absence of spreading. The leaders spread in no traced run of the aligned load on the quiet machine.
A large command waited in the window for a median of 14 ms in `consortium.json`, and for up to 0.6 s at an aligned start. A whole run of the aligned load on 20 shared cores with 10% steal time passed, with 223 ms.

## What failed

- **Shorter ticks lower the median, and not the tail.** `experiments/shortticks.patch` has ticks of 7 ms, and starts commits 0.3 ms after they arrive. The median of `consortium.json` fell from 30 to 32 ms to 22 to 25,
  and its p99 went from 104, 91 and 102 ms to 108, 95 and 106. In one run the added work kept the leaders spread, at nearly twice the ledger's CPU time.
  With small rounds on a shared machine, the commits' part alone lowered the median from 22 to 16 ms, for 16% more ledger CPU.
- **A first sequence grant that follows the rate of arrivals,** to shorten a load's cold start. It was in the same runs, and showed no gain apart from the ticks', so it is not kept.

## What stands in the way

| `consortium.json`, traced: p99, ms | 45 s | With seconds 33 to 45 counted eight times, as an estimate of a full run |
| --- | --- | --- |
| The window alone | 81, 82, 81 | 69, 66, 66 |
| Both changes, and the hospitals' generator at priority 19 | 61, 60, 63 | 52, 55, 52 |

- **The hospitals share the ledger's cores.** The second row is partly a gain of the harness, which is not adopted: the generator's bursts of training then no longer delay the ledger's threads.
- **A quiet second has a p99 of 40 to 50 ms.** A transaction is three commits of about 4 ms and two RPCs, and waits for up to 28 ms in two client queues and two ticks. Any large entry ahead of it exceeds the goal.
- **Transfers outside the log pass no window.** On three sites with separate machines, the p99 was about 1 s while the leader sent snapshots to a returned site and backfilled its archive location, and 200 to 260 ms otherwise. Neither is paced.
  After a reboot left that ledger without a quorum for 3 s, the leading node refused about 870 calls. We did not separate those of the outage from those after it.
