# The access log showed a key with the form of a token

Found by a model tester, once, in an export during load.

**Cause.** A key was redacted when its transaction was decided. The access log lists an undecided transaction from its open record, which has the key itself.

**Fix.** The listing redacts a copy, so a record has one key before and after its decision.

**Test.** `TestAccessLogRedactsTheKeyOfAnUndecidedTransaction`.
