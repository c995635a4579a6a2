# A restored ledger reported a released round as uncharged

Found by a model tester. The hospital's account dropped its cost.

**Cause.** A restore ends undecided attempts as expired, which meant uncharged.

**Fix.** `GetUploadCharge` answers `UNKNOWN` for those.

**Test.** `TestUploadChargeOfAnUndecidedAttemptIsUnknown`.
