# `node remove` never finished while another node was down

Found by a model tester. A replica was assigned to the node that was down, and `status` showed the leaving node with no replica although it still voted.

**Cause.** The planner knew each node's state, but not whether it answers, and never changed a move to an active node.

**Fix.** While replicas move, the catalog's leader asks the nodes every 2 s. A move to one that has been silent for 10 s goes elsewhere, if any other node
can take it. A newly added node is still awaited for its share. `status` counts leaving replicas.

**Cost.** Such a removal takes 12 s longer, and can leave the replicas or zones uneven until the next change of the nodes.

**Tests.** `TestRemovalFinishesWhileAnotherNodeIsUnreachable` and `TestUnreachableNodeIsAwaitedIfNoOtherCanTakeReplica`.
