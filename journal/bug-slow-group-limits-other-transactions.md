# A slow decision group lowered its node's limit for other groups' transactions

Found by a model tester, from the code.

**Cause.** A node's direct transactions shared one limit, which follows their median duration.

**Fix.** A [slow group](bug-overloaded-group-stops-others.md) has its own pools for direct transactions, as it has for rounds. The client library
sends each group's calls to its leader, in batches of their own. Another batch counts for the group of its first call.

**Not fixed.** Only a group's leader measures that it is slow. A caller that sends its calls to another node, as one of the raw API may, uses that node's common limit.
That node sees only the calls' durations, which are also its only sign of its own locks and of a slow shard. A limit for each group would multiply
what it admits in an overload. That was not built. `TestForwardedTransactionsOfASlowGroupKeepTheLimitOfOthers` is the expected failure.

**Test.** `TestSlowDecisionGroupKeepsTheLimitOfOtherTransactions`.
