# `manifest draft --out` overwrote a private key

Found by a model tester. A mistyped path replaced a CA's only key, with exit code 0.

**Cause.** The guard listed what not to replace: only a signed manifest. `certificate request --replace-key` likewise recognized an
authority's key only by its file name.

**Fix.** Both list what they may replace: an empty file or an unsigned draft, and a key that matches the principal's certificate or request
beside it.

**Cost.** A partly signed draft must be deleted by hand.

**Test.** `identity.txtar`.
