# Replication: a deterministic core, an in-memory log, and snapshots outside Raft

## Problem

One process holds tens of Raft groups. A command can take 20 ms to apply and a checkpoint can write 30 MB, and neither may delay
a heartbeat. The same code also has to run in a seeded simulation, because its hardest bugs need several faults at once.

Figures are single runs on a shared 32-core AMD EPYC virtual machine.

## Decisions

**One thread per replica, which never blocks.** All blocking work is a task on one of four queues (log, apply, checkpoint,
transfer), with a completion that runs on the replica's thread. A node gives each queue a goroutine; the simulation gives each task
two random times. Raft's `AsyncStorageWrites` fits this directly.

**The retained log is in memory.** Raft reads the log on the thread that sends heartbeats, so a log on disk needs a cache and still
blocks on a miss. Checkpoints bound the log at 32 MiB anyway. It also separates two truncations: the disk is cut at every
checkpoint, and the memory keeps what a follower still needs, up to a limit. Without that, a snapshot that takes longer than one
checkpoint interval is out of date when it arrives, and the follower never catches up. The cost is memory: about 1 GB resident for
three nodes in one process at 260 MB/s on one group. A disk-backed log was not built.

**Snapshots bypass Raft.** Recovery already needs to copy a peer's log with no RawNode. A follower that is told it needs a snapshot
drops its RawNode and runs the same copy, so there is one staging and installation path, and nothing races with it. The follower
does not vote meanwhile. If it is needed for a quorum, the group cannot commit until it has caught up in either design.

**Our own election timer.** The library draws its timeout from `crypto/rand`, with no way to seed it. Followers are therefore never
ticked: the core calls `ForgetLeader` and `Campaign` itself. That also narrowed the timeout from 1–2 s to 1–1.5 s.

**A checkpoint is also due after 2 s of applying.** Bytes and entries do not bound the replay after a restart: 10,000 small commands
of 20 ms each take 200 s. The core has no clock, so it counts the ticks at which the apply queue is busy.

**A slow leader is judged against its followers.** An absolute threshold would make a group of slow replicas pass leadership round
for ever. Each replica reports the larger of its sync time and its round trip to a majority, in every message. The leader hands over
at three times a follower's figure, and a preferred leader returns only at half of that. With 400 ms added to the leader's messages
and syncs the handover took 1.3 to 2.2 s, and with a stalled disk 0.8 to 1.1 s.

## What went wrong

| Wrong guess | Evidence | Fix | After |
| --- | --- | --- | --- |
| Exponential backoff is enough for slow elections | With 400 ms on every message and sync, two followers passed the pre-vote together and split the vote. Electing a leader took 30 s and seven terms. | A pre-candidate yields once per term to one with a better log or a lower ID, and timeouts include the measured latency | 5.5 to 6.8 s |
| A 128 MiB block cache holds the bloom filters | Reading an absent key among 4 million took 98 µs. Pebble charges its 64 MiB memtables to the cache, which left nothing. | A 384 MiB cache | 12 µs |
| A transfer to any recently active follower is harmless | A leader that was cut off judged itself slow and started a transfer, which resets Raft's quorum check | The successor must have answered in the last 0.5 s | No transfer is started |

Pebble's own `Get` skips the bloom filters of the last level, where most keys end up, so reads use an iterator that asks for them.

## Throughput

Three nodes in one process on one disk, with TLS and fsync: 0.84 ms for a lone 64-byte command, 119,000 commands/s from 2,000
writers, and 260 MB/s with 1 MiB commands. In the last case the disk received about 1.5 bytes per replicated byte, because
checkpoints delete part of the log before Pebble flushes it.

Not tried: a second store for checkpoints, whose large batches now share a write-ahead log with every group's appends, and Pebble's
value separation.

## A committed removal blocked elections

The ledger simulation found a group that never elected a leader. A leader proposed the removal of a voter and was destroyed. That
voter won, committed its own removal and stepped down before the others had the commit index. They still needed its vote, which
it refused because its log was longer.

Pre-vote requests and rejections now carry the sender's committed position. A replica without a leader adopts it through a
synthetic heartbeat, if its log contains the position and it commits a membership change, so at most once per change.

The first version kept the local term, which was wrong. Raft answers an append below its commit index with that index, without
comparing entries. A replica in term 2 that adopted a commit of term 4 thus acknowledged a conflicting entry to the leader of
term 3 (`TestAdoptedCommitIndexIsNotAcknowledgedToStaleLeader`). The replica now adopts the sender's term too. A granted pre-vote
does not state that term, and a rejection that waited for a sync may state an old one, so those carry no position.

The failing seed passes with the change, as do `Replication` seeds 1 to 3,000 and `Ledger` seeds 1 to 2,200.
