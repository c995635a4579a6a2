# Nothing bounded the sum of a node's retained logs

Found by a model's review, and not seen on a cluster.

**Cause.** Each group kept up to 512 MiB of log for a lagging follower, and one slow node lags in all of its groups at once.

**Fix.** A node's groups share 2 GiB for that. A group still keeps its window of 64 MiB, and [twice the size of a snapshot](snapshot-outrun-by-log.md) that it
is sending, which a follower needs in order to catch up at all.

**Cost.** A follower that lags by more needs snapshots sooner.

**Test.** `TestReplicasOfANodeShareOneRetentionLimit`.
