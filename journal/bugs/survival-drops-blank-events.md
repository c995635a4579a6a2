# A survival curve left out the patients whose event was blank

- **Found by:** a model tester.
- **How it showed:** 600 patients had `died`, and 2,400 a blank cell. The curve gave 0.000 [0.000, 0.005] for a true 0.8.
- **Cause:** A row with a missing event was skipped, as missing values are elsewhere. The manual said that such a patient is censored.
- **Fix:** A missing event counts as false. A study that wants those rows left out says so in `where`.
- **Tests:** `TestMissingEventIsCensored`
