# An evaluation omitted a patient whose call failed

- **Found by:** a model tester.
- **How it showed:** With a class label out of range, the loss raised an exception, and the patient was in no figure. Nothing told the researcher that the accuracy was of the other patients.
- **Cause:** The table of outcomes gave a failure no part in the sum, in evaluation as in training. That kept the count of failures within the charge.
- **Fix:** In evaluation a failure adds the vector of one row of NaNs: incorrect, with a clamped loss, and in no histogram. Python sends that row itself, so that the patient keeps their groups.
  The vector has no gradient norm, so its squared norm is at most 22/26, which the multiclass task reaches. The rest of the sensitivity covers the count of failures at three times its noise.
- **Rejected:** Adding the vector and leaving the count's noise, which would cost up to 1.8 times the charge. Leaving the patient out of the count, since nothing would then stop a program that fails
  in every evaluation. Checking labels in the package, which covers one exception of many. A coordinate for failures, because all agents of a round must agree on the vector.
- **Cost:** A broken evaluator at a small hospital is stopped later. Its patients lower the accuracy meanwhile, which `clamped_loss_fraction` shows.
- **Limits:** An agent of version 4 still omits such a patient. A failure that the Go library reports has no groups. The one unfinished patient of an upload is in no figure.
- **Tests:** `test_class_label_out_of_range_is_evaluated`, `TestPatientsEffectDependsOnlyOnTheirOwnOutcome`, `TestFailedEvaluationIsWithinTheCharge` and `TestFailedPatientLeavesSensitivityForTheCountOfFailures`.
- **A regression of the fix:** Version 4's package reports skipped patients with `add_failed`, so a model tester's evaluation of half of the patients had an accuracy of 0.50 for 1.00. With `protocol_version` 2 an evaluation now skips them, and they no longer count toward leaving the study. `TestFailedPatientOfTheSecondProtocolIsInNoEvaluation` shows it.
