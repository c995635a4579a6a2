# A dataset's generator in another module was shared by all patients

Found by a model tester. One patient moved the sum by 7.8 clip norms.

**Cause.** The search for a dataset's generators stopped at modules, and after 64 elements of a list.

**Fix.** It uses the model's `ObjectGraph`, without limits.

**Cost.** The search visits each object of a dataset once before joining, in about 3 µs for each item. Every generator that it finds is
seeded for each patient, in about 13 µs, so a dataset with thousands of them may be refused as too slow.

**Test.** `test_generator_in_another_module_does_not_couple_patients` and `test_generator_of_each_concatenated_dataset_is_found`.
