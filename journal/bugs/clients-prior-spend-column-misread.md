# An import charged an ignored column, and read a short row as no spend

Found by a model tester. `Prior Spend ($)` was charged despite `--ignore-column`, and `TOKEN,2.5` below `token,site,prior_spend` gave 0.

**Cause.** The column was found without regard to the ignored names, and missing cells counted as empty.

**Fix.** The exact name ignores the column, and a currency or percent sign in it is otherwise refused. A short row is refused if it is truncated, or if an
earlier cell may be its prior spend.

**Cost.** A row that omits a blank `prior_spend` after a numeric cell is refused.

**Test.** `TestEnrollmentIgnoresPriorSpendColumnByExactName` and `TestValidateRefusesInvalidFiles`.
