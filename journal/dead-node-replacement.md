# Replacing a dead node, and storing excuses

## Problem

A dead ledger node kept its replicas until an operator ran `node replace`, so its groups had one failure less to spare for as long as nobody looked. An excuse lived
in each process's memory: the next restart forgot it, and a node that was down at the time never learned it. During a stall, `status` advised `node replace`, which needs a quorum.

## Replacement

The catalog's leader already surveyed the nodes during a rebalancing. It now does so every 10 s, and calls a node dead once it has missed every survey for five minutes.

| Option | Verdict |
| --- | --- |
| Mark the node as draining, and let the planner empty it | Rejected. A drain is the operator's order, so the planner obeys it at any cost to the zones. Five minutes after the loss of a site, its replicas would give another site a quorum. |
| Remove the node | Rejected. That retires its ID for good, on the evidence of one node's timeouts. |
| Tell the planner which nodes are dead, and let it move a replica only if the zones allow | Chosen. A node that is left empty is drained afterwards, because a later rebalancing would otherwise wait to give it its share. |

The first zone rule forbade any move that made more pairs of replicas share a zone. A test with two standbys at a fourth site showed that to be wrong: the first move improved
2 + 2 + 1 to 2 + 1 + 1 + 1, and the second, back to 2 + 2 + 1, was refused. The rule is now the one that `status` warns about: no zone gets half of a group, unless the replica leaves a zone that had as many.

A standby is added only between rebalancings, so that one dead node takes one standby. The exception is a move whose destination has died too and that has no other. Moving it back to the dead source
would alternate between the two for ever.

The count of five minutes is in the leader's memory, and a new leader starts again. Storing it would take a command for every outage, to gain at most five minutes.

## Excuses

The catalog cannot hold an excuse, because it is needed when the catalog has no quorum. Each node keeps a file instead, and the polls that spread the placement spread the excuses too. A node that adopts one applies the same check
as to the operator's, so two excuses from the two sides of a partition cannot add up to a majority. Once the group runs, its leader also records the excused voter as [absent](absent-voters.md).

An excuse used to end with a restart of the nodes, which also undid a mistaken one. It is now final, and the node must be replaced.

## Tests

On an idle development cluster with the default delay, the standby joined 306 s after a SIGKILL, and the dead node was drained a second later.

`TestDeadNodeIsReplacedUnattended` kills a real process under load, with a standby and with a spare node. `TestReplacementEndsAndNeverConcentratesAGroupInOneZone` draws clusters, zones, standbys and a second death during the replacement.
`TestExcuseLostNodeAfterPowerLoss` gives the excuse to one node, restarts it, and lets the other learn it.
