# The escrow protocol

## Problem

A round charges 3M patients on every shard. One failed shard must not stall it or leave it half charged, 20,000 patients
are in nearly every round, and the coordinator can die at any step. Row stores fail on the first two counts: the same job
took PostgreSQL 6.05 s and 35 CPU seconds a round on 12 unreplicated partitions, and TigerBeetle 17 to 20 s on 8 servers,
because each writes one or two records for each patient.

## Options

| Option | Outcome |
| --- | --- |
| Two-phase commit with row locks | Rejected on paper. A hot patient is in 75 overlapping rounds, each of which lasts 18 s. |
| Escrow, with holds that a shard expires by its own timer | Rejected. A commit and an expiry can both win. The model finds it (`DEFECT_SHARD_EXPIRES_HOLD`). |
| Escrow, with tombstones that expire | Rejected. A Reserve that is delayed past its tombstone takes a hold that no decision ends (`DEFECT_NO_FLOOR`). |
| Escrow over bitmaps, one decision record, cursors and a floor | Chosen. |

Reserving and settling 750,000 of a shard's 3.5M patients takes 7.1 to 10.3 ms on one core of a loaded machine, or 9.5 to
13.7 ns for each charge (`BenchmarkRound` in `internal/ledger/state/budget`, three runs). PostgreSQL spends about 11,800 ns.

## Choices within it

**The commit lists who is not charged.** The first sketch had the aggregator reserve on the shards itself and commit the
set of charged patients. The decision group could not then check the commit against the holds without a second copy of the
1.75 MB set, and direct transactions needed a separate path that recorded it. Now both record the admitted set, and the
commit carries the 5% that dropped out. The log volume is about the same, a commit outside the holds cannot be written
down, and a caller that forgets a patient overcharges instead of undercharging. The cost is one more log write before
clients learn their admitted patients.

**Decisions are pushed.** With shards polling each decision group, an idle cluster would keep shards times groups long
polls open. A leader that pushes only when a queue is not empty costs nothing when idle.

**A sequence number, not the log index.** Many transactions share one log entry, so the index does not name one. The
numbers are dense, which lets a Roaring bitmap hold the decided ones above the floor: an abandoned transaction holds the
floor for 30 s, which is 600,000 numbers at 20,000 transactions a second, or at most 80 kB.

**A full queue leaves its shard out.** Otherwise a shard that is down for a day would grow the decision group's memory
without bound.

**One key space for all durable state.** Outcomes and models do not fit in memory, yet the state machine must be
deterministic and its applied index atomic with its state. It therefore sees an ordered key-value store whose writes are
buffered until a checkpoint. Snapshots are then generic, and a masked sum that is stored and deleted between two
checkpoints reaches the disk only in the log.

**The study cap needs no per-patient state.** An exact cap would need a counter for each study and patient: 17 GB for each
replica at 150 studies. The sum of a study's round costs bounds every patient's spend in it. The bound is loose for a
patient who missed rounds, and errs toward denial.

## Checking it

The first Spin model kept every transaction's admitted set and charges after they were needed, and had not finished after
200 s. Clearing them at the decision and at the settlement brought three transactions on two shards to 1,535,491 states.
The search for fair cycles multiplies the state space, so liveness is checked on two transactions (30,821 states). All six
seeded defects fail, and the whole check takes 20 s.

One mistake got past the state machine's own tests: the answer to a trustee omitted the unmasking record, on the guess that
a trustee needs only its package. It needs the record to tie the signed digest to the study and round.
