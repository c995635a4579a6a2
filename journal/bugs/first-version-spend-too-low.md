# A patient of version 1 could overspend

- **Found by:** a model tester, among the manual's limits.
- **How it showed:** South stated 70 at version 1 for a patient whom north had enrolled. After the upgrade the patient had the whole allowance, until south repeated its file.
- **Cause:** Version 1 dropped every value after the first enrollment, and later versions admitted its patients all the same.
- **Fix:** From version 5, a patient is denied until each hospital that enrolled the patient at version 1 has restated the spend, or the operator confirms it. `status` and the review give the counts. [The design](../first-version-prior-spend.md) has the alternatives, and the two cases that leave no trace.
- **Cost:** Studies lose those patients at the upgrade until then. A hospital without any prior spend needs one confirmation.
- **Tests:** `TestFirstVersionPatientIsDeniedUntilEachHospitalHasRestated`, `TestConfirmationCoversOnlyItsHospital`, `TestKeptTokenAwaitsItsDuplicatesRestatement`, `TestOnlyPatientsOfTheFirstReleaseAwaitARestatement`.
