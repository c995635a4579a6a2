# An import dropped the prior spend that its file stated

Found by a model tester. The row `TOKEN,0,75,` and a column `prior_spend_all_time` were both imported as no spend.

**Cause.** Blank surplus cells were accepted, and a word of time exempted every column name.

**Fix.** A surplus cell is refused if it may have moved `prior_spend`. A unit of money, or an adjacent one of time, exempts only the words spend, budget and allowance, and a period
such as "all time" is no unit.

**Cost.** A file with `prior_spend` whose rows, but not its header, end with a delimiter may be refused.

**Test.** `TestValidateRefusesInvalidFiles` and `TestEnrollmentRefusesUnreadSpendColumns`.
