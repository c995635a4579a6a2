# A restore lost charges if prior spend fell in the gap

Found by a model tester. A patient had 4.5 of prior spend at the backup, and 2.5 once one hospital's value equaled another's shared one. Five transactions then
committed 2. The restored ledger had 2.596, and the patient went on to spend 6.1 of 4.596.

**Cause.** `chargeGap` stopped at the backup's balance, unless the patient already had an excess. A later, lower total then returned allowance that the gap had spent.

**Fix.** The charge displaces the prior and merged spend of every itemized patient, whose total is the only kind that can fall. The displaced part is an excess.

**Cost.** Such a patient, if the gap's worst case exhausts them, is reported as overspent.

**Tests.** `TestLoweredPriorSpendDoesNotReturnTheGapCharge`. `TestRestoredLedgerNeverExceedsLostLedger` had drawn no shared value, and now draws them for
nearly exhausted patients.
