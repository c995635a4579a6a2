# A trainer that failed for every patient was charged for every round

Found by a model tester, in Go and in Python. A hospital contributed no gradient, was charged for 10 of 10 rounds, and its program ended normally.

**Cause.** The count of failed patients was only logged, because a decision that depends on it would reveal it.

**Fix.** The agent adds full noise to the count of each charged round, and a CUSUM test ends its participation with `ErrTrainerFailing` after
three rounds or more. docs/privacy-officer/privacy.md shows that the charge covers the count. Five consecutive dropouts give the same error.

**Cost.** A trainer that skips most of its patients on purpose must add zero gradients for them. The score is in memory, so a restart repeats the test.

**Tests.** `TestFailedPatientsEndParticipationOnlyAfterCharges`, `TestFailureCountHasFullNoise`, `TestConsecutiveDropoutsEndParticipation` and
`testFailingProgram`.
