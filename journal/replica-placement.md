# Moving replicas between nodes

**Problem.** Each group's members came from the configuration file, so a lost node could not be replaced and a new one got no
work. The replication layer had the four calls of a move, and nothing drove them.

## Who drives a move

| Option | Outcome |
| --- | --- |
| One controller sends each step to the group's leader | Rejected on paper. A delayed "remove Y" from a deposed controller can arrive after a later move has added Y again, and Raft would obey it. Fencing needs an epoch in each group's log. |
| Each group's leader follows its cached placement | The same hazard, from a stale cache |
| Each group's leader reads the placement linearizably in its own term, and reports the end of the move itself | Chosen. Within a term nobody else changes the members, so no epoch is needed in the group. |

The placement is a target (voters, and nodes that may still be members), not a list of steps. That made the awkward case cheap:
when the new node is lost halfway, the planner names another target and the leader converges on that.

The planner runs on the catalog's leader, outside the state machine, and its plan is a compare-and-set on the version. Inside
`Apply` it would have saved a loop, but replicas with two versions of the planner would diverge during an upgrade.

Deleting a replica is the one step that a stale cache could make harmful: a node with an empty cache may learn an old version
from a slow peer. It therefore needs a linearizable read. Starting a replica needs none.

Only `ledger init` derives a placement from the configuration. A node without a cached one starts with no groups and asks its
peers, so a new node, an empty disk and a corrupt cache are one case.

## The planner

Greedy descent on three sums in order: replicas on inactive nodes, pairs of a group's replicas in one zone, and squared counts.
Every move lowers them, so it ends. It takes the highest gain first and waits when that move's destination is busy, because a
lesser move made meanwhile may have to be undone.

| Case | Result |
| --- | --- |
| 5 nodes to 10, 51 groups of 5 | 125 moves of 255 replicas; each node leads 5 or 6 groups |
| Random doublings and replacements | Within 25% + 2 of the replicas that end up on new nodes (property test) |
| 500 nodes to 1,000, 1,281 groups | 1.1 s for one plan. It scans every node for every group; an index of the least loaded nodes by zone would fix that. |
| 5 nodes to 10 under load, 2M patients | 2.8 s, no late round |

It runs only after a change of the nodes, so a placement given in the configuration stays as it is. It counts replicas, not their
load, which is fair while shards are by hash and studies are many.

## Spreading the placement

Every node polled the catalog's leader every 2 s for policies. Polling random peers instead would, with connections kept for
5 minutes, connect each node to 60 others. We use a tree of long polls and one random long poll on a connection that is closed
afterwards. A version is sent whole: some tens of kB for 1,000 nodes, by estimate.

## Idle cost

Three replicas, as many shards as nodes, 50 s after the start, on a shared 32-core machine. The CPU figures are noisy: the load
average was 65 to 156, and the columns were not measured at the same time.

| Nodes, decision groups, aggregators | Before: CPU of a node, sockets, leases | After |
| --- | --- | --- |
| 6, 2, 4 | 5.9%, 21, 8 | 9.3%, 14, 8 |
| 24, 8, 16 | 8.8%, 61, 128 | 11.1%, 19, 64 |
| 72, 24, 48 | 16.5%, 165, 1,152 | 9.1%, 30, 192 |

Run side by side, the two versions used 8.4% (before) and 7.6% (after) at 6 nodes, so the first row differs by noise.

Most of the old sockets came from one-off calls, such as a status from every node at start, whose connections then exchanged
pings every 0.75 s for 5 minutes. At 48 nodes, 4 s after the start, closing a survey's connections, asking 7 nodes for the status
and bounding the leases took the mean from 114 sockets to 77. The 40 s idle timeout accounts for the rest of the change.

## Figures of the first release

Single runs on one 32-core AMD EPYC virtual machine, which other work kept at a load average of 15 to 115.

Idle clusters from `pomona dev up`, with three replicas and as many shards as nodes, 50 s after the start:

| Ledger nodes, decision groups, aggregators | CPU of a ledger node | Its sockets: mean, highest | Leases |
| --- | --- | --- | --- |
| 6, 2, 4 | 9% of a core | 14, 17 | 8 |
| 24, 8, 16 | 11% | 19, 32 | 64 |
| 72, 24, 48 | 9% | 30, 70 | 192 |

`pomona-bench run` on `workloads/smoke.json`, changed to 20 clients and 2,000 parameters in each study. The checker found no violation.

| Flags | Load | Result |
| --- | --- | --- |
| `--ledger-nodes 5 --replicas 5 --shards 16 --decision-groups 4 --add-ledger-nodes 5` | 8 studies, 2M patients | Rebalanced in 2.8 s; 48 of 48 rounds on time |
| `--aggregators 3 --rolling-restart`, two runs | 12 studies | 10 processes in 36 and 38 s; 156 of 156 rounds on time in each |
| `--aggregators 12 --decision-groups 6` | 24 studies | Each aggregator used 1.5 to 1.9 s of CPU |

`pomona init` takes 1.9 s for 1,000 machines. One plan for 1,000 nodes and 1,281 groups takes 1.1 s
(`go test -bench . ./internal/ledger/placement`).
