# One hospital's undecided reservations blocked all others

Found by a model tester. While one hospital reserved without committing, another could not reserve for over 20 s.

**Cause.** A decision group had one limit of 100,000 undecided transactions for all hospitals. Its limits on studies and on staged values had no shares either,
so one researcher could fill a group for good, or keep the sums of rounds from being staged.

**Fix.** From cluster version 3, a hospital or owner may hold four times what is still free. Half of the staging limits is only for rounds.

**Cost.** Alone in a group, a hospital has 80,000 undecided transactions and an owner 8,000 studies. `StageChunk` has a field `tenant`.

**Tests.** `TestAbandonedTransactionsBlockNoOtherHospital`, `TestSharesNeedThirdVersion` and `TestStagedBlobsOfTenantsBlockNoRound`.
