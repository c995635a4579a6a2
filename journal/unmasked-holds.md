# A strict account pays only for masked updates

## Problem

A strict account counts every update that the operator could have unmasked, whatever outcome it reports. An update that was never masked costs nothing, but
only the process that held it knew that. If it exited, or another study settled the hold first, the patients paid the worst case. Version 3 tracked the last staged
update in memory to release it, and each way of stopping needed its own release.

Separately, two studies' joins could both name a patient with one round left in the account. The ledger charged both rounds, and one update omitted the patient.

## Options

| Option | Result |
| --- | --- |
| Write the hold only when masking | Two agents that share the account could both train on the last allowance, and one would find out after its deadline |
| Release the holds of a dead process | Needs to know that it is dead, across machines |
| A flag `is_unmasked`, cleared by a new kind of record | An agent of version 3 ignores that record, but keeps the unknown flag in its snapshot. A masked update would become free. |
| The flag, cleared by settling the upload and adding it again | **Chosen.** Version 3 applies both, and at worst counts too much. |

An agent masks only after the replacement is on disk, and the replacement fails if the upload is no longer pending. So anybody may settle a flagged upload at no cost. A strict
account's one sync for each round moves from the start of training to the start of sealing. The tracking in memory is gone.

For the second problem, the client drops out if its account does not allow every admitted patient. The next join omits them. Holding the allowance from the join on would avoid that
lost attempt, but it writes every named patient instead of every admitted one, and blocks other studies for patients whom the ledger then assigns elsewhere.
