# A raised value stayed added to its own value of version 1

Found by a model tester. After 1 was raised to 1.5, the total was 2.5 if the operator had stated both, or if a second hospital had the patient.

**Cause.** The old value had no owner if the patient had no hospital, or several.

**Fix.** Without a hospital, only the operator can have stated it, so the operator's raise replaces it.

**Not fixed.** With a second hospital, the state equals one in which that hospital stated the 1, and 2.5 is right. An access record does not
show that an enrollment was the hospital's first, and its later 0 withdraws nothing. The ledger keeps the higher total. The manual no longer
promises that any import corrects it: the owner must import the old value once.

**Cost.** None.

**Test.** `TestDeclarationsGiveTheDocumentedTotalInAnyOrder`.
