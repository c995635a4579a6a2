# `StrictAccount` without a directory kept no account

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** An agent without an `AccountDirectory` keeps no account, and nothing checked that combination.

**Fix.** `NewAgent` refuses it.

**Test.** `TestStrictAccountDoesNotPayForUnsealedUpdate` starts with that refusal.
