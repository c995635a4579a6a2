# Rounds on disks that are too slow

## Problem

`consortium.json` ran on five ledger machines whose disks wrote 33 MiB/s, half of what it needs. 46% of the rounds were released, but
only 33.5% on time, and a reservation lasted 54.4 s. 142 lease renewals failed, and 78 attempts failed after they had opened.

| Cause | Evidence | Change |
| --- | --- | --- |
| The gate saw only its own queue | Commits took 2 s from 20 s on, and shedding began at 30 s. The backlog was in the logs. | The logs' delay counts as a backlog. The round pool follows its recent peak, and runs one call at a time above 1 s. |
| It ignored the rounds that were already open | Calls waited for up to 24 s while new rounds still opened | It subtracts the cost that open rounds have yet to send, beyond what is normal for their measured timing. |
| An Open that takes 750 ms is hedged, and each node decided for itself | 50 of the 78 attempts were confirmed by one node and shed by another | Only the call that created the attempt decides. |
| A log commits at the rate of its fastest majority, but a leader applies only what its own disk has | In one 5 s interval, the median commit took 0.6 s and the slowest 11.6 s | The lag of a follower that leads any group counts as log delay. |
| A round queued three times | Reserve, commit and release each waited about 10 s | Commits and releases have eight times the weight of reservations. |

## Measurements

A copy with a quarter of the parameters, patients and transactions ran for 90 s: 150 studies of 24 clients, five replicas and four
shards, on 12 cores, with each ledger process limited to 8.65 MB/s by a control group. Each row is one run and includes the rows
above it. Other work kept the machine's load average at 50 to 100, so differences of a few points mean little.

| Version | On time | Longest reservation | Failed renewals | Failed after Open |
| --- | --- | --- | --- | --- |
| Before | 32.4% | 59.1 s | 30 | 101 |
| Log delay and open rounds, with only the creator deciding | 37.6% | 48.0 s | 19 | 92 |
| A hedged Open passes through the log again; **invalid**, because the generator lagged | 43.3% | 48.7 s | 39 | 17 |
| The lag of other leaders; the generator's lag had a p99 of 289 ms | 36.7% | 37.2 s | 5 | 3 |
| Reservations yield (chosen) | 42.9% | 38.1 s | 6 | 32 |
| The same again | 39.6% | 36.1 s | 16 | 11 |

`TestAdmittedRoundsAreOnTimeWithHalfOfTheRequiredDiskRate` simulates four leaders and one disk. Its first seed went from 27.8 to 46.8%.
Without the limit, the fourth version released all 224 rounds of a 45 s run on time.

After a disk fault of 10 s, rounds were shed for another 25 s. The recovery now grows with the square of the recent backlogs' duration.
That change came after the runs above.

On the five machines, commit b162089 had 36.8% of the rounds on time and 42% released, so it **still missed the goal of 40%**. It had no violation.
The longest reservation lasted 46 s, and one study had no release in its four slots.

## What failed

- **Letting the hedged Open return at once.** It answered before the creator's abort, so clients still joined 75 shed rounds.
- **Capacity as cost for each second in which a call ran.** Leaders share the disks, so each overestimated its part: 41.6% on time in the
  simulation, against 44.4%.
- **A byte limit in each group's proposal queue** was not built. The pool already runs one call for each leader, and a lease waits behind
  the other groups' entries on the same disk, which such a limit does not see.

## The second gate

The aggregators' logs of that run showed two losses. About 100 rounds open before the first commits reveal the overload. Each then waited up to 11 s for
its commit and again for its release, so 23 of the first 74 were late. Later the gate never admitted more than it had measured, drained its own queue,
and then ramped up slowly.

| | First gate | Second |
| --- | --- | --- |
| Capacity | The rate during a backlog, with a timed recovery afterwards | Finished cost for each delayed second, in a sliding window. It rises by itself when the delay ends. |
| Correction | Only downwards, from a learned lead time | In both directions, towards a fixed remaining cost of the open rounds |
| Order of calls | By arrival, with less weight for reservations | Releases first, then by due time. Small calls pass large ones. |
| A reservation that cannot start | Waits until its deadline | Sheds its round after half of its time |
| Turns | A credit on one node | Also the replicated attempt number, which survives a handover |

Each row is one run on five ledger machines, and includes the rows above it. The quarter has a fourth of the parameters, patients and transactions, and
32 clients. None had a violation. All **failed** the workload's own criteria, which assume enough disk.

| Version | Load and disk rate | On time | Released | Shed at the reservation | Longest reservation | Studies without a release |
| --- | --- | --- | --- | --- | --- | --- |
| First gate | Full, 33 MiB/s | 36.8% | 253 | | 46.0 s | 1 |
| Window and due times | Quarter, 8.25 | 56.2% | 340 | 44 | 36.7 s | 0 |
| A lower target; the cap began 10 s late | Full, 33 | 42.7% | 301 | 78 | 39.6 s | 5 |
| Attempt numbers; patients cost half | Full, 33 | 42.2% | 309 | 74 | 43.4 s | 0 |
| Waiting reservations count more; commits are due sooner | Full, 33 | 39.5% | 297 | 65 | 38.6 s | 0 |
| A second window of one period; releases strictly first (chosen) | Quarter, 7.5 | 54.3% | 329 | 18 | 36.2 s | 0 |

The three full runs released half of the rounds, but 45 to 60 of those late. The gate oscillated with a period of about 45 s: after a trough of admissions
few commits arrived, the window of 10 s took that for spare capacity, and the next burst's commits came all at once. The simulation shows the same at 29 MB/s.
Its mean on-time fraction over 16 seeds was 39.3%, 42.9% with the second window, and 46.0% when a release also preceded an overdue commit.
**The chosen version was not run at full size**, and the quarter hardly oscillated in either version. All of these runs also undercounted the delayed time, because a
new call at the head of the queue hid the older ones' wait. Fixing that did not change the simulation's means.

| Tried in the simulation, at 32.5 MB/s | On time, against about 49% | Why |
| --- | --- | --- |
| No credits: admit the studies with the lowest attained rate, ranked among the last period's decisions | 45% | Attempt numbers drift up, so too many ranked first |
| The same, ranked among the next decisions | 36% | The studies synchronized into whole shed and admitted periods |
| Shares weighted by the attempt number, or by its square | 48%, 47% | With the square, a small study lost a round |
| All queued calls count three times, not only reservations | 49% | The studies at one phase lost more than their turn |

## What remains

- Leaders still handed over 6 to 23 groups in a run, although the caps were equal. A node that then leads two decision groups gets one node's share of the disks.
- Reservations still wait for up to 12 s.
- When a hedged Open reaches a shed attempt, its aggregator opens another in the same slot, possibly at a node that admits it.
