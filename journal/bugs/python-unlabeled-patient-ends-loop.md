# One patient without labels ended an `open_study` program

Found while checking the other layers against the [table of outcomes](../patient-outcomes.md).

**Cause.** `add_evaluation` raised for an empty `labels`, to catch a call that had omitted it. So in the documented loop, one record decided whether the hospital uploaded.

**Fix.** Only an omitted `labels` raises. An empty one is a patient without rows, as in Go.

**Test.** `test_loop_reports_a_patient_without_labels_and_continues`.
