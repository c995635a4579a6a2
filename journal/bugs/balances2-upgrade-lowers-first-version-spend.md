# The upgrade lowered a prior spend of version 1

Found by a model tester, before release. The operator had stated 2 under version 1, and a hospital 1.5 under version 2. The first import
under version 3 lowered the total from 3.5 to 2. A repeated and then raised value lowered it likewise.

**Cause.** The conversion of a record gave the old value to the patient's only hospital, or to one that had ever repeated it.

**Fix.** A conversion keeps the total. If version 2 added the old value to a declaration, only an import of exactly that value attributes
it. So it is once a presumed owner states less, because spend does not fall.

**What the data cannot show.** Version 1 recorded no owner, and no trace of the operator. "North stated 2, and raises it to 3" and "the
operator stated 2, and north adds 3" leave the same state. The first is the ordinary use, and must give 3. So a higher value under version 3
from each of the patient's hospitals still replaces the old one, but never silently: the import lists a conflict and says so. The operator's
repeated import restores 5.

No rule can pass both this bug's test and that of [the raised value](operator-upgrade-adds-raised-prior-spend.md). The ledger errs as follows:

| State | Errs | Corrected by |
| --- | --- | --- |
| The operator stated the old value, and every hospital of the patient states a higher one | Low, with a conflict | The operator's old file |
| One of several hospitals raises its old value | High | That hospital's old file |
| Version 2 added a raise to the old value | High | That hospital's old file |

**Cost.** A raise under version 2, or a lower value, stays added to the hospital's own old value until it imports that value again.

**Test.** `TestConversionKeepsTheTotalOfSecondVersion` and `TestDeclarationsGiveTheDocumentedTotalInAnyOrder`.
`TestHospitalsValueIsAddedToOperatorsFirstVersionValue` and `TestRaiseAtTwoHospitalsIsAddedUntilItsRepetitionOrCorrection` are expected to fail.
