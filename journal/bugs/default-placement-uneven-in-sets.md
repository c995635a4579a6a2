# The default placement left nodes empty or overloaded

**How it showed.** Three groups on twelve nodes left one node empty, while others had two replicas. Of the 19,200 topologies of
`TestDefaultPlacementSpreadsZonesAndLoad` that have several replica sets, 1,409 had counts that differed by more than 1, such as 20 and 27.

**Cause.** The planner ranks a group's set above the balance. Whole groups need not divide evenly among the sets, and a node that is the only one
of its zone in a set gets every group of that set.

**Fix.** After arranging the sets, a new ledger shifts replicas out of them until no node can pass one to a node with 2 fewer. Direct moves alone left 330 topologies
uneven, because the zones can forbid them. A breadth-first search for a chain of moves left none, in a run over all of that test's topologies.
Six placements of 10, 20 and 40 nodes in one, three or five zones were compared, and are unchanged. Only `ledger init` creates groups from the default, so existing ledgers keep theirs.

**Cost.** A node with a shifted replica has more peers. That was not timed. A rebalancing after a change of the nodes still ranks the sets above the balance, and moves such replicas back.

**Test.** `TestDefaultPlacementOfFewGroupsUsesEveryNode` and `TestDefaultPlacementBalancesNodesThatNoSingleMoveCan`.
