# `node add` with a new address had no effect

Found by a model tester. The command exited with 0, and the other nodes kept dialing the old address.

**Cause.** An address in a node's own `ledger.nodes` overrides the catalog's, so that nodes can reach each other by different routes.

**Fix.** From cluster version 3, the placement records each address that a node has left, and such an address overrides nothing. Any other configured
address still does. It costs one entry of the placement for each change.

**Test.** `TestChangedAddressOverridesConfiguredOne`.
