# A restore lost a pinned version that `backup verify` had not missed

- **Found by:** A model tester.
- **How it showed:** The only copy of a pinned version was damaged or deleted before the next snapshot. `verify` said that a restore would lose nothing, and `prepare` named nothing.
- **Cause:** The restore dropped a version without weights whether or not it was pinned, and the verification read only the objects that were listed.
- **Fix:** The restore compares each study's pinned versions before and after it, and reports the lost ones. `verify` fails on them. Beside a running ledger it first waits up to 15 s, because the weights follow the pin.
- **Rejected:** Refusing the restore. Nothing can recover the version, and the budgets do not depend on it.
- **Tests:** `TestPinnedVersionThatNoLocationHasIsNamed`
