# A rehearsal's receipts made a restore lose charges

Found by a model tester. A rehearsed restore shared an absolute `receipt_directory` with production, and both imported a patient. Production committed 4.444, and its restore had 0.

**Cause.** The restore took the highest slot of any receipt, which was the rehearsal's, and retired the charged one.

**Fix.** A patient with two slots of the gap gets a new one, and the highest charge of any slot whose patient is unknown.

**What remains.** A restore applies the rehearsal's other calls, such as withdrawals.

**Failed attempt.** Callers and nodes wrote their ledger's restore ID into each receipt, and a restore ignored those of a later ledger than its source. That excluded
the rehearsal's withdrawal, but undid a true one in `TestRestoreKeepsAWithdrawalAtALedgerThatTheRepositoryLacks`. After a real restore, a second one from an earlier copy of
the repository has the same evidence as after a rehearsal. Only the operator can tell them apart, so the attempt was reverted.

**Second attempt.** A prototype ignored a withdrawal's receipt if the access log had later records, but no withdrawal. It passed both tests and `TestRestoredLedgerNeverExceedsLostLedger`.
But an export does not show that it is complete, and `audit access TOKEN` writes a partial one. With a log that lacked the record, it undid a confirmed withdrawal, so it was dropped.

**Tests.** `TestRestoreKeepsChargesOfAPatientWhomARehearsalEnrolled`. `TestRestoreIgnoresARehearsalsWithdrawal` is expected to fail.
