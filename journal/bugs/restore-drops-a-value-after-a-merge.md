# A restore of version 3 could drop a value that followed a merge

A model tester saw more spend than version 3's own restore gave, once the gap's imports were repeated. In two random histories of 120 persons with three
tokens each, every total was exactly the sum over hospitals and tokens. That is the contract of version 4, and no import counted twice.

The same comparison without the repeated imports found the opposite: 2 persons of 185 had less spend than in the lost ledger, such as 0.6 for 0.7.

**Cause.** Version 3 stored a value for a merged person twice: at the token that it named, and at the kept token. The migration takes the ID from the first
copy, and deletes the second if the hospital has an entry at least as high. The restore replayed only the second, so a higher value for another token deleted it.

**Fix.** The restore also stores the first copy. That history then gives the exact sum for every person. The review at first missed 2 of the 43 whose total
exceeds version 3's: a value between two merges of the gap is replayed as if it preceded both. The migration now marks such an entry too.

**Test.** `TestValueAfterAMergeMigratesUnderTheTokenThatItNames`.
