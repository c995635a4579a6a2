# A node that missed a lowered ceiling applied the old one

Found by a model tester. A node was cut off while the ceiling fell from 1 to 0.05. It then admitted a transaction of 64% of the allowance,
and created a study that kept the old ceiling for good.

**Cause.** Nodes apply ceilings from their cache, so that no round waits for the catalog, and an update did not wait for every cache.

**Fix.** From version 3, an update answers only once every decision group has the new policies. A group rejects a transaction, attempt or
study that a node has computed from older ones. The node then reads the policies from that group, and computes again. None of this
needs the catalog.

**Cost.** `policy update` needs a majority of every decision group. If it fails, repeat it: the new ceiling may bind only some calls until then.

**Test.** `TestLoweredCeilingBindsANodeThatMissedIt` and `TestRequirePoliciesRefusesCommandsWithEarlierCeilings`.
