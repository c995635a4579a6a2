# A rehearsal's receipts made a restore lose charges

Found by a model tester. A rehearsed restore shared an absolute `receipt_directory` with production, and both imported a patient. Production committed 4.444, and its restore had 0.

**Cause.** The restore took the highest slot of any receipt, which was the rehearsal's, and retired the charged one.

**Fix.** A patient with two slots of the gap gets a new one, and the highest charge of any slot whose patient is unknown.

**What remains.** A restore applies the rehearsal's other calls, such as withdrawals. The ledger's identity in each receipt could exclude them. That is untried: a
caller may not know it before the response, and omitting a true receipt would undo a withdrawal.

**Tests.** `TestRestoreKeepsChargesOfAPatientWhomARehearsalEnrolled`. `TestRestoreIgnoresARehearsalsWithdrawal` is expected to fail.
