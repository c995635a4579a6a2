# Three more forms of a file lost its prior spend

Found by a model tester: a column `spent_in_prior_years`, a short row with a number after `prior_spend`, and a decimal comma in a row with two unpaired quotes.

**Cause.** Any word of time exempted a column, a short row was suspect only with a blank `prior_spend`, and cells that a quote joined hid the surplus cell.

**Fix.** Only a unit of time next to the spend word exempts a column. A short row is refused if a cell between the token and `prior_spend` is a valid spend.
Two integers that may be one spend are refused if a cell contains a comma, unless the row is complete and valid RFC 4180.

**Cost.** Some unrelated columns need `--ignore-column`. An export that omits trailing blank cells is refused if it has a small number before `prior_spend`.

**Test.** `TestValidateRefusesInvalidFiles`, `TestEnrollmentRefusesUnreadSpendColumns` and `TestScanReadsEveryRowOrRefusesFile`.
