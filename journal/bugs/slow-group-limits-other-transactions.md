# A slow decision group lowered its node's limit for other groups' transactions

Found by a model tester, from the code.

**Cause.** A node's direct transactions shared one limit, which follows their median duration.

**Fix.** A [slow group](overloaded-group-stops-others.md) has its own pools for direct transactions, as it has for rounds. The client library
sends each group's calls to its leader, in batches of their own. Another batch counts for the group of its first call.

**First fix, for forwarded calls.** Only a group's leader has its commit delay, and a caller of the raw API may use another node. That node gives a group its own pools once most of its
calls take over 500 ms while most of the other groups' take under 125 ms. A limit for every group would multiply what it admits in an overload.

**What that left open.** Until a call of another group finishes in the same 100 ms as the slow ones, the node has only their durations. Those are the same if its own locks or a shard are slow,
when the common limit must fall. So it falls, and recovers once the group has its own pools.

**A failed attempt.** One group at a time got its own pools as soon as its calls were slow and no other group's finished. In a simulation of 3,000 callers of one group at a
node that finishes 200 calls a second, that admitted a second burst: the longest call took 5.4 s in place of 3.0 s, and 543 in place of 21 took over 3 s.
`TestGroupsThatAreAllSlowShareOneLimit` failed too.

**Second fix.** The detector is deleted. A node that does not lead a group always gives its transactions their own pools, so they never adapt
another limit, and a burst never meets two limits in turn. Those pools start at a quarter of the common limit, which answers the objection above for
up to four groups. With more groups, a first burst through one node can be larger than before.

**Test.** `TestSlowDecisionGroupKeepsTheLimitOfOtherTransactions` and `TestForwardedTransactionsOfASlowGroupKeepTheLimitOfOthers`.
