# A second early withdrawal was missing from a token's access log

Found by a model tester. Two hospitals withdrew a token before its enrollment, and its log showed only the first.

**Cause.** The token's record kept one caller.

**Fix.** It keeps each actor's first call, and the enrollment writes them all.

**Cost.** `audit access TOKEN` still needs the token to be enrolled, because records name patients by index.

**Test.** `TestEachActorOfAnEarlyWithdrawalHasAnAccessRecord`.
