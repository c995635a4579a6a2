# A write through a view of a convolution's output was lost

Found by a model tester. `features.flatten(1).clamp_(-5, 5)` gave a step with an error of 175%.

**Cause.** A batch used the channels-last layout, in which `flatten` copies, and the write changed no synthetic value.

**Fix.** In [the redesign](../python-traced-batches.md), a traced program never modifies a tensor. A write gives its target a new value, and
any later use of an alias, which the version counter shows, selects the loop.

**Cost.** Such models take the loop.

**Test.** `test_call_outside_the_allowlist_takes_the_loop`.
