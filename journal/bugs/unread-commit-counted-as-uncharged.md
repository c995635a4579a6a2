# The checker took an unread commit as no charge

**Found by** an overloaded run of `three_sites.json`. Check 3 reported a hot patient's read with 24,000,000,003 more units committed than all known charges,
which is three transactions' cost. That is how a double charge would look.

**Cause.** The checker, not the ledger. The generator polls each transaction whose end its owner did not see, at most 32 at a time for each decision group. An
outage leaves tens of thousands, and the run's deadline ended the polls first. A commit that was applied, and whose reply was lost, then had no outcome, and the
checker counted it as uncharged.

**Evidence.** Both runs had 100,000 patients on three sites, 2,000 transactions a second, three of five nodes killed for 20 s, and one poll at a time to force the backlog.

| | Reads or balances above the known charges | Patients with an inexact balance |
| --- | --- | --- |
| The old checker | 696, with excesses of 1, 3, 5 or 11 times 8,000,000,001 units among those listed | |
| The same history, allowing each unread commit one charge | 0 | 756 |
| A second run, which reads those outcomes once more at the end | 0 | 0 |

In the second run, 44,041 of 60,334 reservations' ends were not seen in time, and every balance still equaled the checker's to the unit.

**Fix.** A commit without an outcome raises the upper bound on its admitted patients' spend by its own cost, and makes their exact balance unchecked. A double charge
exceeds that bound too. The generator reads such outcomes again after its other polls have ended. Exempting the patients altogether, as for a round with unread
survivors, was rejected: every hot patient would go unchecked.

**The holds of 230 and 406 s** in the same runs were measured up to the first successful poll, which had waited in that queue. So they say nothing about the ledger.
A poll that waits longer than its timeout now counts as a failed one. The run is then invalid instead of in violation, and fails either way. Likewise an attempt that the ledger
aborted after 0.5 s was reported with 101 s, because its study's polls had stopped with the last round. They now continue until it is decided.
