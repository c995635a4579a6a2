# One cut link kept ended reservations held

Found by a model tester.

**How it showed.** With five replicas and only the link between a decision group's leader and a shard's leader cut, an expired reservation still held its allowance after 75 s. That node also denied all patients of the shard.

**Cause.** The router called only a group's leader, directly. Both leaders kept their majorities, so nothing changed until the link returned.

**Fix.** After 1.75 s without an answer from the leader, the router probes through other nodes, and sends its calls through one that works. A proxy uses its own route, so chains of up to three hops form, and the hop count ends loops. The direct probe continues, and ends the detour. Letting followers deliver settlements would have left the patients denied. A group that is really down now costs each node that needs it 16 more probes a second.

**Test.** `TestCallsPassACutLinkThroughAnotherNode`. `TestBudgetShowsADecisionThatItsShardHasNotSettled` relied on the bug, and now cuts all of the node's outgoing links.
