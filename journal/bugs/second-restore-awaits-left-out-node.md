# A second restore waited for a node that the first had left out

Found by a model tester. No backup lay between the two losses, and a node was replaced in the second gap.

**Cause.** A prepared restore lists the nodes of the cluster that it replaces, and the second restore took those for the first restored cluster's.

**Fix.** `restore apply` stores the cluster's first nodes in `applied/`, and the next restore starts from those. The first fix only omitted the nodes that had
not applied it, and a second model tester showed that this missed a node on a new machine.

**Test.** `TestSecondRestoreOmitsANodeThatTheFirstLeftOut` and `TestSecondRestoreKnowsTheAddressesOfTheFirst`.
