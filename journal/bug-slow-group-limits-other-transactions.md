# A slow decision group lowered its node's limit for other groups' transactions

Found by a model tester, from the code.

**Cause.** A node's direct transactions shared one limit, which follows their median duration.

**Fix.** A [slow group](bug-overloaded-group-stops-others.md) has its own pools for direct transactions, as it has for rounds. The client library
sends each group's calls to its leader, in batches of their own. Another batch counts for the group of its first call.

**Cost.** Only a group's leader measures that it is slow. A caller that sends its calls to another node uses that node's common limit.

**Test.** `TestSlowDecisionGroupKeepsTheLimitOfOtherTransactions`.
