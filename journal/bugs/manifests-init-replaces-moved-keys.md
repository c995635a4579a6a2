# Repeating `pomona init` created a second key for files that were moved away

Found by a model tester. Revoking the new certificate then left the auditor's real key valid.

**Cause.** `init` decided by the files alone, although its inventory showed that the principal had been certified.

**Fix.** It creates no key for a principal of the previous inventory, and warns with its name.

**Cost.** A lost key is replaced with `certificate request` and `issue`, not with `init`.

**Test.** `TestRepeatedInitCreatesNoSecondKeyForMovedFiles`.
