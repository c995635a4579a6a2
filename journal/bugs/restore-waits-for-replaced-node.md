# A restore waited for a dead node, and refused its replacement

A model tester found it, also in version 4. A standby had replaced a dead node automatically, and the ledger was then lost. `restore apply` refused the standby, and the restored ledger waited for the dead node.

The automatic replacement only drains a node, and a restore counted each draining node as a member. `completeDrains` now records it as removed if the active nodes suffice for every group.

The first attempt asked whether the node still hosted a replica. That failed its test: the end of a move does not wait for the archive, so a loss just after `node drain` still showed the replicas.
The second attempt held for one restore only, as another model tester found. The restored catalog now also stores those nodes as removed.

Test: `TestDrainedNodeIsNoMemberOfARestore`.
