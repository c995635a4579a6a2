# Leases for many aggregators and many decision groups

**Problem.** Every aggregator renewed a lease in every decision group twice a second: 1,152 leases for 48 aggregators and 24
groups, each renewal a Raft entry. Each group also balanced only its own studies, so with fewer studies in a group than
aggregators, the totals were left to chance.

| Option | Outcome |
| --- | --- |
| One lease table in the catalog | Puts one group on every round's path |
| Hash aggregators to groups | Needs the list of live aggregators, which is the same table |
| Each group keeps the aggregators that run its studies, and 8 spares; the others ask one group every 0.5 s | Chosen: at most studies + 8 × groups leases. 192 in the cluster above. Up to 8 aggregators, nothing changes. |

Each renewal carries the aggregator's load in the other groups, so a group can compare totals. Those are up to 0.5 s old, and all
groups see the same gap. Two rules, both derived on paper, keep them from all filling it:

- Only one group at a time, drawn at random by the aggregator, may move running studies to it. A rotation could keep step with
  the studies' periods. Moving with a probability proportional to the gap fails when one aggregator is new and all rounds end together.
- After a crash no group can wait for a turn. Totals within one study of the least count as equal, and each group starts from
  another offset.

In a model with 16 groups, 30 aggregators and 120 studies that all release at once, the highest load by round was 8, 6, 6, 5 from a
cold start (mean 4), stayed 5 when one aggregator left, and went 5, 4, 3 when the aggregators doubled (mean 2). On a real cluster
with 12 aggregators, 6 groups and 24 studies, each aggregator used 1.5 to 1.9 s of CPU.

## Rolling restarts

The first run restarted the four trustees as soon as each accepted connections, and lost 7 of 120 rounds, one in each of 7 studies.
We had taken a trustee to be stateless. Its nonce is in every open attempt, so two restarts within one round leave no quorum. With
one period after each trustee, 156 of 156 rounds were on time in each of two runs.

A third run, at a load average of about 130, had all rounds on time but admitted 98.3% of the patients, short of the workload's
99%: after a study moved, some clients missed the 0.5 s join window. We did not separate the starvation from the cost of new
connections to the next aggregator.

## Balancing by headroom

One slow machine caused nearly all of the 4 MB ceiling's missed joins, and kept its share of the studies.

| Option | Outcome |
| --- | --- |
| Report a capacity, load divided by utilization | Not built. Fixed costs and noise dominate at low utilization, so idle machines would exchange studies, and each move costs every client a handshake. |
| Multiply the reported load by a weight | Not built. A group compares totals with a study's unweighted load, so two weighted aggregators would exchange one study for ever. |
| Add a penalty that integrates the utilization above 85% | Chosen. It needs no new command, and is zero while there is headroom. |

In a model of one hour with 60 studies on each aggregator (`TestStudiesLeaveAnAggregatorWithoutHeadroom`), machines with room for
40, 25, 30 and 45 studies had at most 34, 22, 26 and 39 after five minutes. A study then keeps moving around the target: 26 to
1,013 moves in all, or up to 3.5% of the releases. Nothing moves if all machines or none have headroom. It has not run on
machines of different speeds.
