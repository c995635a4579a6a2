# The survival recipe overstated the hazards

Found by a model tester, with the manual's intervals and censoring spread over 700 days. One-year survival was 0.499 without any noise, and the truth 0.544.

**Cause.** An interval that the censoring cut short was left out, but an event early in that interval counted. The recipe's test had little censoring, and short intervals.

**Fix.** Such an interval counts with its observed fraction, as in a life table. `has_event` may now be a NumPy boolean, which raised `NotImplementedError`.

**Test.** `test_survival_recipe_is_unbiased_under_heavy_censoring`.
