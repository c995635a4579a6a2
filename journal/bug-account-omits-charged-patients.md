# With two studies, an agent left out patients whom the round then charged

Found by a model tester. Near the end of their allowance, 400 patients were charged for a sum that had none of them.

**Cause.** Another study's upload, made during the join, still held its worst case in the account, although the ledger had committed less.

**Fix.** The account asks the ledger about such uploads before it leaves an admitted patient out. That precedes the sample. If the other round is
committed but unreleased, or the ledger does not answer, the client drops out uncharged, and its next join does not name those patients.

**Cost.** Up to 1 s of such a round's window, or the attempt.

**Open.** If the other round is undecided, the ledger holds as much for it as the account does. The account then differs because it is strict, has
uploads of unknown outcome, or the ledger is wrong, and it overrides the admission as promised. Dropping out there would cost a large hospital most rounds.
Holding the allowance before the join would also hold it for patients whom the ledger denies, so a study that has reached its ceiling could keep them from all others. Neither was built.
No spend is understated, and the charge is not repeated while the account omits the patient, because the next join does not name them.

**Tests.** `TestHoldSettlesUploadsThatBlockAdmittedPatients` and `TestUploadChargeFollowsTheAttempt`. `TestStrictAccountOmitsNoAdmittedPatient` is expected to fail.
