# Writing each byte once

## Problem

With 4 MB models on five replicas, a round wrote 260 to 304 MB to store about 49. Everything went through Pebble: its write-ahead
log, a flush, the checkpoint that copied a value from the log into the key space, and compactions. That was a third of the ledger's
CPU. The whole log since each checkpoint also stayed in memory.

## What the disk charges

One write and `fdatasync` on ext4, in a busy 32-core virtual machine; one run of 1,000 small and 400 large writes.

| Method | 4 KiB: p50, CPU | 1 MiB: p50, CPU |
| --- | --- | --- |
| Append, through the page cache | 0.46 ms, 194 µs | 1.8 ms, 2,154 µs |
| Direct I/O into space from `fallocate` | 0.27 ms, 107 µs | 1.4 ms, 375 µs |
| Overwrite, through the page cache | 0.20 ms, 95 µs | 1.2 ms, 539 µs |
| Overwrite, direct I/O | 0.21 ms, 66 µs | 1.6 ms, 349 µs |

Appending costs six times the CPU of overwriting. So both new files are overwritten in place, with direct I/O.

## Large values

Only the last option was built.

| Option | Objection |
| --- | --- |
| A file for each value | Two syncs and a journal commit each. The [first blob store](log-or-blob-store.md) was six times slower with 162 studies for that reason. |
| Values stay in the log's segments, and a collector moves the survivors | A sum lives for seconds, a model for minutes, a pinned one for good. Moving them is a second write. |
| **One file, with a reference count for each 4 KiB block** | The file never shrinks |

Counting by block is what removes the checkpoint's copy. The key space refers to the part of an entry that holds the value. When the
entry is truncated, only the blocks around that part become free.

The state machines did not change. The store finds a value in the current command by content, which takes a few comparisons because the
value is nearly the whole command. Comparing addresses would have needed `unsafe`, and would have missed a decoder's copy.

A released value may still be read by a snapshot. Retaining each of a snapshot's values would need an index that changes atomically with
Pebble. Instead a reader pins the group's current epoch, and a release waits for the pins that preceded it.

## The log

Pebble's `record` package was the candidate for reuse. Its log writer has its own goroutine and appends through the page cache, so neither
the simulation nor direct I/O could use it. Our frame is a checksum, a length, the segment's number and a salt. Without the salt,
a caller could plant a valid frame in a command, which a later segment would find in the reused file.

A shared log usually frees segments in order, and rewrites the entries of quiet groups. Here every record states its group's whole
range, and each segment's header repeats all states, so any segment without a live entry can go and nothing is rewritten. A quiet group
checkpoints after 32 to 64 segments. With twice that, and the previous interval always kept, a lightly loaded node's log was still growing after five minutes, towards 2 GB.

Installing a snapshot was one atomic write, and is now two. That is safe because a checkpoint is committed: a log that does not contain it
has nothing that is needed, and a log that does is kept until the second write replaces its suffix.

Applied entries leave the memory within a second. A follower that needs older ones gets them through the transfer that already served
recovery, so the replica's thread still never reads the disk.

## Result

| Five replicas | Disk writes a round |
| --- | --- |
| Only the two 4 MB vectors: 20 studies of 2,000 patients, 10 transactions a second; one run | 41.7 MB, against a minimum of 40 |
| `consortium.json` before | 304 MB |
| With this storage and [patient set deltas](patient-set-deltas.md); three runs of 35 s that failed the latency criteria | 86, 86, 90 MB |
| The same with checkpoints after 6 s of applying instead of 2, and [followers that apply once a tick](node-loop.md) | 67, 70, 73 MB |

The rest is patient sets, balance checkpoints, transactions, the padding of each sync to 4 KiB, and the zeros of new segments.

## Mistakes

- The first version trimmed the disk's log only at checkpoints, and the memory's only by age. Two existing tests found both.
- A deleted replica's queued record could be written after its deletion, and stopped the node. Review found it; the simulation has no shared batch.
- The benchmark's `old_disk` fault assumed that closed files never change. It now copies the value store after the pause, verifies it, and retries.
