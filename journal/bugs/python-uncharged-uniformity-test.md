# `train_model` tested real patients before joining

Found by a model tester. For a dataset without declarations, each call had an uncharged privacy loss of (100/n, 1e-8), with no bound below
100 patients.

**Cause.** The shapes and the loading time were inferred from a sample of the patients.

**Fix.** No item is read before a round. The call refuses, and names the missing declarations. A `Subset` of a `TensorDataset` needs none.

**Cost.** Other datasets need `example_item`, and `load_seconds_per_patient` with a secret sample.

**Test.** `test_missing_declaration_is_refused_without_reading_an_item`.
