# Removing a patient reseeded the generators of later items

Found by a model tester. With a generator for each item, one patient moved the sum by more than the clip norm.

**Cause.** A generator's seed included its position among all of the dataset's.

**Fix.** The seed depends on the attribute that holds the generator. If a patient's read draws from several with the same attribute, they are
seeded by their rank among those, and the items are read again. One seed for all would correlate a patient's rows.

**Cost.** That second read, which the timing allows for, and a comparison of each such generator's state.

**Test.** `test_item_generator_is_independent_of_other_patients`.
