# Evaluation dropped a loss's `ignore_index` attribute

Found by a model tester. If a loss masked the rows with its own `ignore_index` of 0, evaluation counted them as class 0.

**Cause.** The default argument of its `cross_entropy` call, -100, overrode the attribute.

**Fix.** The attribute overrides -100. An attribute and an argument with two other values are refused before any charge.

**Test.** `test_ignore_index_attribute_overrides_the_default` and `test_ignore_index_attribute_that_differs_from_the_argument_is_refused`.
