# A second restore waited for a node that the first had left out

Found by a model tester. No backup lay between the two losses, and a node was replaced in the second gap.

**Cause.** A prepared restore lists the nodes of the cluster that it replaces, and the second restore took those for the first restored cluster's.

**Fix.** Once all first nodes have applied a restore, the next one omits the listed nodes that have not.

**Test.** `TestSecondRestoreOmitsANodeThatTheFirstLeftOut`.
