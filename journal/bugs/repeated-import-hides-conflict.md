# A repeated import no longer reported its conflict

Found by a model tester. A file with a new prior spend of 5 for each of two merged tokens exited with 1, and then with 0. The total was 5 both times.

**Cause.** A value for a merged token was a conflict only while it was new.

**Fix.** It is a conflict for as long as the hospital's value for another token of the person may hide it. Stating the total only for the kept token ends that.
Conflicts of policy already repeated.

**Cost.** A file that states one total for both tokens keeps exiting with 1.

**Test.** `TestValuesForBothMergedTokensConflictUntilReplacedByTheirSum`. `TestRepeatedValuesOfMergedTokensAreNoConflict` and
`TestNewValueOfAMergedTokenIsAConflict` expected the bug, and now expect the conflict.
