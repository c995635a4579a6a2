# Evaluation guessed the logits and the labels

Found by a model tester. A perfect classifier was reported with accuracies from 0 to 0.6.

**Cause.** The first of several tensors was taken, outputs were reshaped to any row count, and ignored rows counted as incorrect.

**Fix.** Several tensors need the names `logits` and `labels`, and each must have one entry for each row, or the model is refused before
joining. Rows without a label are left out. Smoothed labels, `SoftMarginLoss` and `BCELoss` are read as they are defined, and a NaN logit
predicts no class.

**Cost.** A model with a tuple of outputs needs a dictionary or a named tuple to be evaluated.

**Test.** `python/tests/test_evaluation.py`.
