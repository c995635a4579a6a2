# A read counted an ended transaction as reserved

**Found by** `make acceptance DURATION=30s SEED=1`, whose check `reserved` had 12 violations among 120,920 reads. In the record, each was too high by exactly
the cost of one transaction with two tries. In 11, one of the `ReserveBudget` calls had timed out.
Two more runs had 5 and 13. One extra hold of a recent try explains each of the 30 violations.

**Cause.** A [small transaction](../transaction-batches.md) takes its holds before it is opened. If the call ends in between, nothing names that sequence number
until its grant expires after 10 s. The retry replaces such a hold only if the hold reached the shard first. The decision group reported the number as undecided, so
a read showed the charge and the hold of one transaction, and was not `provisional`. The remaining allowance was too low, never too high.

**Fix.** `ResolveHolds` marks a number that is granted and unopened, and a read with such a hold is provisional. The check is unchanged.

| Other option | Why not |
| --- | --- |
| Send the opening although the call has ended | It would shorten most of these holds, but a crash leaves the same one. It also works for callers that have left, which was not measured under overload. |
| Leave the hold out of the read | The shard denies reservations because of it, so the read would show too much. |
| Look the transaction up by the hold's digest | It would be exact, but a decision group finds outcomes by key, not by digest. |

The hold itself still lasts up to 10 s, and can deny a patient who is that close to the allowance.
