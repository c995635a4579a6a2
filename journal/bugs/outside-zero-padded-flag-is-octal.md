# A zero-padded flag value was octal

Found by a model tester. `model download --version 010` wrote version 8.

**Cause.** pflag parses integers with base 0.

**Fix.** `strictValue` removes the leading zeros of every integer flag.

**Cost.** None.

**Test.** `TestEveryFlagRefusesValuesThatWouldBeDropped`.
