# What a ledger node keeps outside Raft

## Policies

Opening a round needs a cost under every policy, and the catalog group must not be on any round's path. A cache in memory fails
when a node restarts while the catalog is down. A catalog replica on every node does not grow to hundreds of nodes, and a
recovering replica serves nothing until its peers answer.

Each node therefore keeps a file. The list is append-only, so merging two copies is taking the longer. `CreatePolicy` pushes it
to all reachable nodes before returning, and each node polls the catalog every 2 s, or a random peer if that fails. A stale copy
has no cost for a new policy, which denies those patients and overspends nobody. The file has a checksum, because a corrupt
order would lower a cost.

The catalog matches a retry by its request, not by the derived capacity: `math.Log` can differ in the last bit between
processors, and a retry through another node would then look like a conflict.

## Layout

Changing `shard_count` in every configuration file would map each token to another shard, where it could be enrolled with a
fresh allowance. A node pins both counts in its data directory, and sends them with each call to a peer.

## The logical clock

If a new leader simply continued from the last logged value, every election would be added to every deadline, and repeated
elections would keep a hold forever. Each replica notes the monotonic time at which it first saw the current value, and as leader
continues from that pair. It sees a value only after it was proposed, so the clock never runs ahead of real time. Followers
sample every 100 ms instead of waking on each entry, which can add that much to a deadline at each election. A restart of a
whole group loses its downtime, as there is no monotonic time across it.

## Settlement

The leader sends each shard its own queue, one command in flight for each, at most every 10 ms, and skips shards that are marked
down. It confirms a delivery 250 to 500 ms late on purpose. A budget read looks at the shard and then at the decision group; if
the decision were discarded in between, the read would have to start over, and a hot patient always has such a decision.

## Enrollment

Checking 4M indexes a round against Roaring bitmaps takes two binary searches each. `internal/patient/enrollment` adds a flat bitset
where that costs at most 32 bytes for each member (one slot in 256). Sorted lists of 2,000, on a heavily shared machine:

| Set | Lookup | Time for each index |
| --- | --- | --- |
| One slot in 60 | bitset | 5.9 ns |
| One slot in 600 | Roaring | 90 ns |

Bitsets for all would take 10 GB at 600 hospitals and 140M patients. With hospital sizes falling as 1/rank, nearly every
hospital of 60 is above the threshold; with 600, the smaller ones take the slow path.

A miss may share only a fetch that has not started yet. Ordinary single-flight would join the fetch in progress, which can
predate the enrollment and would report an enrolled patient as unknown.

## Figures

`go test -bench . ./internal/ledger`, three nodes in one process with TLS and fsync, one run at a load average of up to 120 on 32
cores: enrolling 14M patients took 13.4 s, and reserving and committing 3M of them 74 ms.
