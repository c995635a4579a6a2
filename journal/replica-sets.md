# Replica sets, and 5, 10 and 20 machines

## Problem

The planner balanced replicas one at a time. After a doubling, a node shared groups with most others, and few groups had the same voters. So they
shared no sync, no message and no [leader](gathered-leaders.md).

## Choice

| Option | Why not |
| --- | --- |
| Add the count of peers to the planner's sum | One move seldom removes a peer, so a greedy planner has no gradient. |
| Windows of five on a ring of the nodes | It balances any count exactly, but one added node shifts every later window. |
| Derive the sets from the present voters | During a move they are no set, so the target could change under the planner. |
| Store disjoint sets in the placement, and rank them below the zones (chosen) | The planner gets one more term, and its rules for zones and dead nodes stay as they were. |

In the planner's model, every node keeps four peers at 10, 20 and 40 nodes, in one, three or five zones. A count that is no multiple of five gives sets of up to nine nodes.

Two rules came from working through a failure on paper. Nineteen nodes hold only three full sets, so the loss of one machine would have copied a quarter of the ledger, and its replacement would have copied it
back. A set may therefore lack one node. After the loss of a site the same count would have merged sets whose groups have no replica to spare, so the sets stay while an active node is dead.

## Leaders that did not spread

On one machine with a core for each node, the leader nodes stayed at 50 to 80% of their core and refused calls, while their followers were 20 to 40% busy. Admission sheds at a scheduling delay of 4 ms, and so holds a node below the 80% at which leaders spread.
A node that refuses calls and is at least 25% busy now counts as saturated. Ten nodes on tmpfs charged 38.9 million patients a second before and 46.5 after, in single runs of different lengths on a shared machine.

## The cost of more groups

Five nodes ran 15 studies of 3M of 14M patients and 1M parameters every 6 s, without transactions, for 24 s on a shared machine.

| Shards | Ledger CPU a round, s (steal) | Log entries a round | Idle CPU of all five nodes |
| --- | --- | --- | --- |
| 16 | 0.88 (0.2%), 0.81 (7%), 0.68 (2%) | 58 | 0.29 cores |
| 64 | 0.93 (8%), 0.70 (4%) | 166 | 0.31 cores |

The adjacent pairs differ by 5% and 3%, which is less than the runs of one size do. The figures include the benchmark's reads and polls, which do not depend on the shards, so a round's own cost rises by a larger fraction.
The first run **failed** its share of rounds on time and its overhead, for a cause that we did not find. A third run with 64 shards stopped on a full disk.

An idle shard costs the five nodes together 0.4 thousandths of a core. An idle decision group costs 4, from a run with 64 of them, where two aggregators renew a lease on each.

## The questions for separate machines

On one 32-core machine, before that change, 5, 10 and 20 nodes charged 29, 36 and 42 million patients a second, and no node of the twenty was over 54% busy. With 4 decision groups instead of 20, the twenty charged 54 million.
All of them shared one disk, which took about 10 MB for each transaction. So that run cannot tell whether the ledger scales.

1. Does each doubling give 1.7 times the charges when every node has its own disk and network? That needs 20 ledger machines, and a few for the load and the archive.
2. Does the ledger resume, with nothing lost, after a real loss of unsynced writes on every node that is left while a site is cut off? That needs the first five of them.

## The doublings: 1.4, and then at most 1.1

One ledger of 16 shards was enlarged between the runs, on machines of 2 cores, with its archive on one S3 server. Four processes each ran
`pomona-bench ledger --job rounds --patients 600000 --cohort-size 500000`, with 2N callers for N nodes. Every balance was right in each run that finished.

| Nodes, decision groups | Million charges a second | p50, p99 | Enlargement: nodes, groups |
| --- | --- | --- | --- |
| 5, 4 | 40.9, 42.3, 39.0 | 0.4, 1.0 to 1.7 s | |
| 10, 8 | 48.7, 58.8, 57.9 | 0.3, 3.1 to 6.7 s | 19 s, 0.8 s |
| 20, 16 | **Failed**: each process had a reservation that was refused until its deadline | | 42 s, 1.1 s |
| The same with half the callers | 48.7, 63.8 | 0.25, over 8 s | |

**The goal of 1.7 is missed at both steps.** [Later runs](where-the-time-goes.md#twice-the-ledger-machines) measure why. Version 2 had 35, 56 and 71 million on other machines, without an archive, and with a shard for each node.

- **The slowest leader sets the rate.** A key fixes its decision group, and every transaction needs every shard. So closed-loop callers collect at one node: the median fell with each doubling while the p99 rose.
  Of the twenty, four had 32 to 51% steal. The node that refused most, 681 calls, was 75% busy with 10% steal, while most others were about 50% busy. Of the first five, none had over 21% steal.
- **A transaction costs more on more nodes.** From the machines' totals it took about 82 ms of CPU on five and 102 on ten. We attribute that to fewer shared syncs and messages, and did not isolate it.
- **Each run starts with gathered leaders**, for about 8 of its 24 to 49 s.
- Seven idle trustees of the earlier test kept dialing the first five nodes, which were about 10% busy without load. That applied to every size.

We had expected replica sets and a decision group for each node to be enough. They even out the *count* of groups, and machines differ. What remains to try:

| Idea | Risk |
| --- | --- |
| A node that still refuses calls at the highest spread level ranks last, until it is quiet | Under a closed loop every node refuses in turn, so leaders may never settle |
| Any node of the set coordinates a large transaction, not only the group's leader | One more copy of each set crosses the network |
| Admission keeps two large calls in progress on a slow node, as it does for rounds | Small calls there wait longer |

## Power loss while a site is cut off

Five machines were in three zones, without added delay, with an aggregator in each zone. The trustees and the one archive location were outside them. The load was 20 studies of 100,000 patients every 15 s, and 300 transactions a second.
A zone of two nodes was cut off from 15 to 116 s. At 80 s, all five machines lost their processes and their unsynced writes at once, and were started a second later.

There was no violation, and no operator. The longest gap was 4.4 s in transactions and 14 s in releases, and the longest reservation lasted 35 s. **The run failed its criterion** of 99% on time in each
fault window, with 94.9%: the eight rounds that were collecting uploads lost their aggregators, and expired uncharged. The checker could not judge 1,598 of 80,555 budget reads.
