# Sending only to the followers that a quorum needs

## Problem

With [gathered leaders](gathered-leaders.md) and the consortium's small calls alone, the four followers took 3.5 of the ledger's 6.4 cores. Each made 4,500 writes and 15,000 context
switches a second. Applying commands was 12% of a follower's profile, and system calls 50%. So the cost is for each pass, not for each command, and a commit needs only two of the four.

## Choice

The leader sends at once to the two fastest followers, and merges the small appends of each other one until the next tick. If a commit or a read takes 3 to 6 ms, it sends to all.
An acknowledgement still needs a majority's syncs. What changes is that the other two replicas have a small entry up to 50 ms later.

The same followers confirm reads. The replica does ReadIndex itself, because the Raft library sends each round to all followers, and answers their responses with appends.
Pipelines of entries and reads grow by one for each 3 ms of the round trip to a quorum, so that a request does not wait for the one before it between sites.

Deferring in the network layer would have been shorter. It would have merged no appends, any ping would have flushed them, and the simulation would not have run it.

## Measurements

Two alternating pairs of 14 s, with 2,000 transactions a second, the consortium's reads and small rounds, on five replicas and a shared machine. Both builds have
the router's pacing, and differ only in the number of prompt followers. The first run had 7% steal time, and the others under 1%.

| | All four | Two |
| --- | --- | --- |
| Ledger CPU for each transaction | 2.14, 1.98 ms | 1.63, 1.74 ms |
| Syncs for each round | 112, 132 | 78, 84 |
| Messages for each round | 2,035, 2,166 | 1,237, 1,267 |
| Transactions' p99 | 90, 38 ms | 54, 41 ms |

The loop is then 12% of the leader's profile and its log writes 3%. A prompt follower spends 28% on applying, 19% in the loop, 12% on log writes and 27% in Go's scheduler and monitor thread.

## Idle groups

We expected the groups' heartbeats to be the cost of an idle ledger. They are now one message to each peer, in the write that carries the ping. An idle cluster of five nodes and
21 groups went from 1,700 to 970 writes a second, but only from 0.34 to 0.31 cores, in one run each on a shared machine. Ticking and stepping all replicas is 5% of that. The scheduler and the monitor thread are
half, for the wake-ups of timers, pings and periodic entries. So an idle group still has an element in its node's heartbeat: a protocol that puts it to sleep could save only that 5%.
What would save more is fewer timers, and a ping that carries the previous pong.

## A starved machine

Pausing the whole test process for about 95% of the time broke neither `TestLargeValuesReachEmptyReplica` nor `TestBlockedGroupDoesNotDelayOthersAndLeadersSpread`, because ticks are skipped.
Version 3's whole package with the race detector on one shared core failed both, and 22 others. In the logs of those two, no replica recovered, and dials exceeded their 5 s.
A longer timeout would delay the return from a partition, so it stays. The second test also assumed that no leader changes while it runs, and now waits for each.
