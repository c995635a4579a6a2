# Giving the space of `values.dat` back

## Problem

An open snapshot or backup delayed the release of *every* value of its group, including those written after it. So a slow backup grew `values.dat` by all of the rounds' sums and models, and the file never shrank.

## Snapshots

| Option | Cost |
| --- | --- |
| Retain every value when the snapshot opens | Work in proportion to the state, on the replica's thread and behind a running checkpoint, every three minutes for the comparison of replicas |
| **Stamp each block with the number of snapshots so far** | Four bytes for each 4 KiB block. A release retains the value once for each open snapshot that is not older than it. |

Checking the stamps again whenever a snapshot closes looks simpler, but with overlapping snapshots a released value is always older than one of them, and is never freed. So each snapshot takes its own reference at the release.

## Free space

Moving values would need a transaction across the log, the checkpoint and the file. Punching every released value would make each later write allocate blocks, and sync the file system's journal.

So writes stay below a limit, which leaves room for the peak of the last 30 to 60 s and a quarter more, and at least 32 MiB. Free runs of 256 KiB above the limit become holes, and a free end is cut off. The limit falls only if that halves
the slack, so a steady load never writes into a hole. In the test, a file of 160 MiB with two live values takes under 37 MiB after two periods.

A live value near the end keeps the file's apparent size, though not its disk space. Use `du`, not `ls`.

Growth used to allocate from offset zero, which would have filled every hole again. It now allocates only the added range.
