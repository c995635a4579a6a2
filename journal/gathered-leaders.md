# Leaders that share a node

## Problem

Version 3 balanced the leaders over the nodes. Nearly every call between two groups then crossed the network, and each node was a follower of four others, whose
passes it could not combine. A prototype with all leaders on one node cut the ledger's CPU time for `transactions.json` from 169–179 s to 111–119 s.
One node cannot lead a saturated cluster, though, and a crash of that node takes every group.

## Choice

Only a group's leader transfers leadership, so its replicas need no protocol, provided that they compute the same preference. That is a ranking of the voters, from the
placement alone. Groups with the same voters use the order of the first such group, with the leader zone's nodes in front. The ranking also orders the successors and the
campaigns, and selects the [prompt followers](prompt-followers.md). Twenty nodes with four disjoint sets of voters have four leaders until they are busy.

Load selects one of three rankings. Each node publishes a spread level with its pings, and a group uses the highest of its voters.

| Option | Why not |
| --- | --- |
| The catalog's planner moves leaders by load | It needs a quorum of the catalog and a log entry for each decision, and a report of loads to it. |
| One bit, "busy", for each node | The busy node's groups would leave the leader zone although it has another node. |
| The machine's utilization as the load | Spreading needs more CPU time, so it makes a machine that other processes saturate worse. |
| Gather again below a fifth of the busy load, which excludes a cycle for five nodes | By our estimate the consortium's spread load is about that, so one import would have left the leaders spread for good. The threshold is 25%, and a doubling delay bounds a cycle. |
| Raise the level whenever the mean load is high | In a test, level 2 followed level 1 after 2.5 s, before any leader had moved. A level now lasts at least 8 s. |
| Gather during a rolling upgrade | A node of version 3 hands each group to its first voter, so leadership would move back and forth. Rankings start at cluster version 4. |

## What is not measured

The thresholds are estimates, and the controller's tests use a model of the load. [Runs on separate machines](where-the-time-goes.md#what-broke-first) led to two more rules, and tried a lower threshold.
