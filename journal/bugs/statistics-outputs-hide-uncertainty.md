# Three outputs of a statistics study hid what it did not know

Found by a model tester. The baseline table printed a proportion of 0.14 as `0.1 [0.1, 0.1]`. `study results --csv` and `fetch_results` did not state the fraction of
the cohort that lacked allowance, and the former did not mention patients of several hospitals.

**Cause.** The recipe gave every mean one decimal. Only the text and the JSON had the two notes.

**Fix.** A mean has the decimals of its interval. `--csv` prints the notes on stderr, and the frame's `attrs` have the fraction.

**Tests.** `test_baseline_table_has_the_decimals_of_its_intervals`, `test_results_state_the_denied_fraction` and `statistics.txtar`.
