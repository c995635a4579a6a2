# The package's own cost of loading was not timed

Found by a model tester. A list of 90,000 items was estimated at 0.3 s, needed 3 s, and was charged in each round for noise.

**Cause.** Synthetic rounds read a table, without seeding and collating for each patient.

**Fix.** They read a list of synthetic items in the way that real rounds read the dataset.

**Cost.** None in a round.

**Test.** `test_timing_includes_the_collation_of_items`.
