# A partly applied withdrawal named only 20 of its remaining lines

Found by a model tester.

**Cause.** The error cut its list short, and no other output had the rest.

**Fix.** It lists every line, with consecutive ones as a range.

**Test.** `TestPartialWithdrawalNamesEveryRemainingLine`.
