# The acceptance check expected a drained node in a restored ledger

Seed 217057069 drained node 2, and then failed at its restore, because `restore apply` refused that node as no member.

**Cause.** The check was outdated. A restore now leaves a drained node out, as the manual says, and the check accepted that refusal only for a standby or a replaced node.
Earlier seeds had drained only a former standby, or had added the node again.

**Fix.** The check also accepts the refusal for a node that it has drained and not added again. The refusal of any other node still fails it, and so does a restored ledger that lacks a member.

Test: `make acceptance SEED=217057069`.
