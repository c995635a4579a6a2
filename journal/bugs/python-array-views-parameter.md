# A NumPy view of a parameter kept the caller's weights

Found by a model tester, in one process. A loss that read the view gave a wrong gradient.

**Cause.** The search for aliases, which prevents a copy of the model, covered only tensors.

**Fix.** It covers arrays. Such a model runs one patient at a time.

**Test.** `test_array_that_views_a_parameter_has_the_rounds_weights`.
