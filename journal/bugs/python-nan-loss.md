# A patient with a NaN loss counted as `max_loss`

Found by a model tester. With a feature missing for 3% of the patients, a round released 3.2 for 0.22, without a warning.

**Cause.** The package sent the NaN, which the agent clamps.

**Fix.** `train_model` leaves the patient out and counts them in its warning, as in training.

**Test.** `test_patient_with_a_nan_loss_counts_as_zero`.
