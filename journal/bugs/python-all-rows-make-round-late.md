# At a sampling rate of 1, all rows together can make `train_model` late

Found by a model that read the manual's caveats. A round is timed with one row for each patient, unless `row_counts` says otherwise. If the real rows nearly fill
the window, one patient decides whether the hospital drops out, and the service sees that.

**Attempt.** The row limit of a secret sample was applied at a rate of 1 too. The test passed, but `test_no_row_is_left_out_without_a_secret_sample` failed. The limit may not
depend on other patients' rows, so it must assume that all have as many. It therefore cuts the rows of large patients in rounds that would have been on time, which gives wrong
gradients in plain use. It was dropped.

**Test.** `test_one_patient_cannot_make_a_round_late_without_a_secret_sample` is expected to fail.
