# A study with a `max_cohort_size` of 1 or 2 was accepted

Found by a model tester.

- **How it showed:** `study plan` accepted a `max_cohort_size` of 2, with which no round can run.
- **Cause:** A round needs admitted patients of three hospitals, and validation required only one patient.
- **Fix:** A new specification needs at least 3. A stored one still parses.
- **Test:** `TestOnlyNewStudiesNeedACohortOfThree`.
