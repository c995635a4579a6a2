# Comparing replicas

## Problem

Ledger nodes of two releases applied one log differently. Over 1,900 of 2,000 balances were wrong while `status` said "ready".
The cluster version removes that cause. Nothing would have noticed the next one: a nondeterministic defect, or a memory error.

## Options

The sizes are estimates from the formats, for one node of the consortium. Only the chosen option was built.

| Option | Read for each comparison | Verdict |
| --- | --- | --- |
| Hash the whole key space while applying, as the tests did | About 4.5 GB of statements, 1.8 GB of models and an unbounded audit log | Stalls the group for seconds, and grows for good |
| A running hash of the commands' results | Nothing | Misses a wrong balance until it changes an answer |
| An incremental hash of the store | The old value of every overwritten key | Balances change in memory, outside the store, 15M times a second |
| **A snapshot at one index, hashed in the background: balances and holds whole, other tables in parts** | 112 MB of balances, and up to 4 MiB of each other table | Chosen |

## Details that mattered

- The start keys of the parts travel in the hash entry. Kept by each replica, they would differ after any restart.
- A stopped replica must still answer recovery requests. Otherwise its peers could not restart together until it was repaired.
  Its log is sound, so it serves that too, but never a snapshot.
- Only the replica stops. If the node did, one defect in three groups could take three nodes, and every quorum with them.
- A false alarm stops a sound replica, so the flushed key space must not depend on when checkpoints ran. The simulation compares
  every 3 s, in parts of 512 bytes, and fails on any mismatch. It follows that a new stored layout must begin at a log index, not at a restart.

## A seeded divergence

One run on three ledger processes with default limits and 100,000 patients: for 420 s, four studies with a round every 5 s and
50 direct transactions a second. An overlay build of node 3, a follower of shard 1, subtracted one unit from one balance, once.

| Step | Result |
| --- | --- |
| From the wrong balance until the replica stopped | 163 s, at the next comparison. The limit is 300 s |
| `pomona status` | Exit code 1: "the replica of shard 1 on node 3 has diverged and stopped". The node's six other replicas ran on |
| SIGKILL, and a restart with the correct binary | Still stopped and named 25 s later |
| Data directory moved aside, and a restart | Ready in 1.5 s. No mismatch in the remaining 3 minutes |
| The history | Every check passed: 336 of 336 rounds on time, 21,086 transactions, no failed request |
