# Small transactions in batches, and in three commits

## Problem

On five nodes with 16 shards and 4 decision groups, a transaction of `transactions.json` cost the ledger 4.3 ms of CPU. It took four
commits in sequence: Open, Reserve on about 11 shards, Admit and Commit. Every queue sent a call as soon as it could, so with free
cores nothing was batched: a call had its own log entry, five syncs and eight messages. Twelve callers ran at two thirds of
PostgreSQL's rate, and a round trip of 40 ms between nodes made a transaction 277 ms.

## Fewer commits

The promises fix two commits before the answer to a reservation: the shards' holds, and then the admitted set in the decision group.
Open came first only to assign the sequence number that gives every hold a decision.

| Option | Commits with the Commit | Outcome |
| --- | --- | --- |
| Presume the admitted set, as [version 2 did](two-commit-transactions.md) | 2 | Not tried again. It answers before the set is final, which caused its bugs. |
| Escrow hot patients' allowance in the decision group | 2 | Not built. It needs recalls before withdrawals and merges, a second way to read a budget, and its own expiry. |
| Reserve first under a granted number, then open and admit in one command | 3 | Chosen |

The choice needed almost no new rules. Version 2's sequence grants, its speculative Reserve and its rule of one hold for each key were
still in the state machines, the Spin model and the simulation. The new step is a composition of two that the model had, so its state
count did not change (1,783,857). A new defect, a second try that admits after its key is bound, fails.

The simulation runs the production batcher, and catches three seeded defects in it and in the opening. It missed one of them, an opening
that ignores its grant's expiry, until it got a fault that delays just that command.

Every irregular case has one way out: the command only opens the transaction, and the four-step protocol continues under the number
that the key is then bound to. So the fast path has no recovery logic of its own.

Three things were not obvious:

- **A retry would take holds before it learned that it is one.** They are released, but could deny another transaction for 100 ms. So
  a node first looks the key up in its own replica. That costs about 20 µs, mostly for Pebble's iterator.
- **The archive's gate ignores a cost above the capacity,** because it admits nobody. The sum over a batch can exceed the capacity
  although each hold fits, and would then have counted as zero. The sum now stops at the capacity, and a batch has one cost.
- **A restore charged the holds of an expired sequence grant in full,** even with the expiry in the archive. It now finds that decision.

## Batches

A shard gets one columnar `ReserveBatch`, and returns only the exceptions. It still keeps one hold for each transaction, so reads,
merges, restores and settlements are unchanged. Openings and commits stay single commands that share a log entry.

A batch needs a wait. The leader starts all paced calls at ticks of 5 ms, in one pass of its loop, and shards' batches at every second tick.
The hard part was to know when not to wait, since twelve callers in a closed loop send as many calls a second as the consortium does.

| Rule for pausing | Twelve callers on 12 clients | On 2 clients |
| --- | --- | --- |
| No arrival in the second half of most waits | 2,627/s | 1,176 and 1,375/s |
| The rate of arrivals is under 70% of its rate in the last pause (chosen) | 2,660/s | 2,159/s |

The first rule guessed that waiting callers arrive in a burst. The library's own queues hold calls for up to 4 ms, and so made them look
independent. The second measures the harm itself. A count of the calls in progress was rejected on paper for the same reason.

## Reads, settlements and the clock

Budget reads, polls and settlements wait for the same ticks at the leader, so they share its writes to the followers. All decision groups of a
node settle, confirm and step their clocks at the same instants. A leader steps the clock only to start or end a timeout, or while it has
transactions or decisions.

A clock that stands still exposed two assumptions. The first step after an idle hour counted as an hour's stall of any queued decision, so
a step now adds at most 10 s. And a new leader could continue from a reading that preceded its predecessor's last step, which would add
that hour to running timeouts, so it first waits for a linearizable read.

Reading a patient's decided holds from the local replica first would save a second read of the shard. It was not built: about a tenth of
the reads would gain, and all would pay.

## Measurements

These are single runs on a shared 32-core virtual machine, in the few minutes in which its host took under 1% of the CPU time. "Before" is 90e21fa8.
The loads are cut-down copies of `transactions.json` on the production topology: 300,000 patients, for 10 or 15 s. Their CPU time includes the enrollment.
The changes were not timed apart from the gathering of leaders and the changes to Raft's messages, which the later columns include.

| Ledger CPU for each transaction; p99 | Before | Ticks of 5 ms | And shards at every second tick, with fewer Raft messages |
| --- | --- | --- | --- |
| 2,000 a second, of 1 to 40 patients | 4.5 ms; 51 ms | 1.76 ms; 642 ms, which **failed** | 1.25 ms; 69 ms |
| 2,000 a second, of 1 to 8 patients, 90% exhausted | 3.0 ms; 45 ms | | 1.28 ms; 40 ms |
| 500 a second, of 1 to 1,000 patients | 8.5 ms; 94 ms | | 5.0 ms; 42 ms |
| The same, with the token cache for up to 2,048 tokens instead of 256 | | | 4.6 ms; 39 ms |

The middle run had a profiler and other work on its disk, and the cause of its p99 was not found. With 40 small studies and the consortium's
transactions, the p99 was 36 ms. The wait has a price: the median was 26 ms, and 11 ms in a second that the pacer mostly spent in a pause.

| Hot keys, transactions a second | Before | After | PostgreSQL 15, early unlock |
| --- | --- | --- | --- |
| 12 callers on 12 clients | 2,202 | 2,859 | |
| The same, after each of two runs of PostgreSQL | | 2,787 and 2,604 | 2,317 and 1,987 |
| 12 callers on 2 clients, after the same runs | 987, on a busier machine | 1,889 and 1,737 | |
| 1 caller | 265 | 363 | |

**The goal of 1.5 times PostgreSQL is missed:** the ratios are 1.20 and 1.31, and 0.82 and 0.87 on two clients, whose queues send one batch at a time. A transaction's
4.2 ms are three commits in sequence and two RPCs. Only escrow, with two commits, is likely to close that gap.

On three sites with a round trip of 40 ms and no faults, 2,000 transactions a second had a median of 150 ms and a p99 of 187 ms.

`overload --job transactions` could not be judged: the host took a third of the CPU time or more. With steps of 10 s it passed twice, at a goodput under
overload of 93 to 128 and 206 to 214 a second. The earlier commit, beside it, had 184 to 213 and 230 to 252. With steps of 15 s it **failed** for goodput, as did `reads`.
So a ledger that shares one core may have lost throughput. One guess is that the node with all leaders gets only a third of that core.

A run with 700 transactions a second, in which the leader was killed, paused and cut off in turn, had no violation in 27,843 transactions.
It was starved of CPU, and failed its latency criteria.

## What remains

[A later entry](ledger-profile.md) changes the ticks, and builds the client queue that this one only estimates.

The profile of the middle run had 1.44 ms for each transaction, and is flat:

| | ms |
| --- | --- |
| The shards' state machines on five replicas: 11 holds each, at 4 µs for a hold and its settlement | 0.22 |
| The decision group's, with the history | 0.19 |
| Raft's loop, log and network, at about 5,000 entries a second | 0.45 |
| The RPCs and the coordinator | 0.3 |
| The scheduler, the collector, the archive and the budget reads | 0.3 |

Two options were estimated and not built. One hold record for each batch would save about 0.1 ms here and a third of that at the consortium's
four patients, but reads, merges and restores would all need a second kind of hold. One client queue for all groups of a leader would save
about 1,500 RPCs a second, or 0.2 cores, but lets a slow group delay the others' calls.
