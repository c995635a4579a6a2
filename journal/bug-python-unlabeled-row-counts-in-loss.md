# A row without a label stayed in the released loss

Found by a model tester. With NaN labels and `nn.BCEWithLogitsLoss`, a perfect model had loss 2, because each such patient counted as `max_loss`.

**Cause.** The row was left out of the predictions only.

**Fix.** The model receives every row, and the loss function only those with a label. A batch does the same if the model is row-wise. Otherwise
the patient is computed alone.

**Open.** With a secret sample that time is not planned for, so a model that combines rows keeps such a patient in the batch. A loss that is not
finite then counts as zero, with a warning, and a finite one includes the row.

**Tests.** `test_loss_leaves_out_rows_without_a_label` and `test_batched_patient_whose_loss_has_an_unlabeled_row_is_reported`.
