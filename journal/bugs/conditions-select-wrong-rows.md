# Two valid conditions selected the wrong rows

- **Found by:** a model tester.
- **How it showed:** `ward == 'Gynäkologie'` with a decomposed accent counted 0 of 2,700 patients. `not died == nil` selected the rows in which `died` is missing.
- **Cause:** Cells were converted to NFC, and constants were not. The parser binds `not` more tightly than `==`, which for a boolean column is no type error.
- **Fix:** Constants are converted too. `not` directly before a comparison with `nil` is refused.
- **Tests:** `TestExpressionsFollowTheRulesForMissingValues`, `TestInvalidExpressionsNameTheCause`
