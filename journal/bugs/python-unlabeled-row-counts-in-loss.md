# A row without a label stayed in the released loss

Found by a model tester. With NaN labels and `nn.BCEWithLogitsLoss`, a perfect model had loss 2, because each such patient counted as `max_loss`.

**Cause.** The row was left out of the predictions only.

**Fix.** The model receives every row, and the loss function only those with a label. A batch does the same if the model is row-wise. Otherwise
the patient is computed alone.

**Cost.** With a secret sample that time must be planned for, so evaluation batches only patients whose rows have separate slots.

**Tests.** `test_loss_leaves_out_rows_without_a_label` and `test_sampled_model_that_combines_rows_omits_unlabeled_rows`.
