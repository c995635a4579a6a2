# `--revoke FILE` revoked only the first certificate

Found by a model tester. The second key of a concatenated file stayed valid, and a renewal of that file dropped it.

**Cause.** The parser ignored what followed the first PEM block.

**Fix.** It refuses a second block.

**Cost.** None.

**Test.** `identity.txtar`.
