# A model that returned a dictionary with attribute access was refused

Found by a model tester, as a regression of c4bc547. `train_model` raised `KeyError: 'ndim'` before joining.

**Cause.** The search for row indexes read `ndim` of any output, which ran the dictionary's `__getattr__`.

**Fix.** It reads that only of a tensor (`test_output_dictionary_with_attribute_access_is_accepted`).
