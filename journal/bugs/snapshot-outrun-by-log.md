# A follower of a large, busy group needed one snapshot after another

Found by a model's [review of the storage](../storage-review.md), and not seen on a cluster.

**Cause.** The source kept at most 512 MiB of log for a follower, however large the snapshot was.

**Fix.** It also keeps twice the bytes of the snapshot that it has sent. That suffices for any link that is faster than the log grows; over a slower one no
follower can keep up.

**Cost.** During a snapshot, a group's log can take that much more disk.

**Test.** `TestLogKeptForSnapshotReceiverGrowsWithSnapshot`.
