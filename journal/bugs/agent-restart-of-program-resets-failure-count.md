# A failing bundle was never stopped if its table changed between rounds

Found by a model tester. A bundle that was NaN for all of a hospital's patients was charged 5 of 5 rounds instead of 1, because the table was exported again after each.

**Cause.** A round's count of failures is scored at the next announcement, and it belonged to the program's handle on the study. Every restart dropped it.

**Fix.** The agent keeps the count and the score for each study's hash. A restart of the agent itself still drops them: they are secret, and are written to no disk.

**Test.** `TestChargedFailuresOutlastTheStudyHandle`.
