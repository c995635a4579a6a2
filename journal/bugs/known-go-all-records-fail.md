# A Go trainer that failed for every record was charged for every round

Found by a model tester. The trainer passed its rehearsal, added no gradient, and `Run` returned nil.

**Cause.** The count of failed patients was only logged.

**Fix.** The agent [leaves over a noised count of failed patients](known-all-records-fail.md), and `Run` returns `ErrTrainerFailing`.

**Test.** `TestFailedPatientsEndParticipationOnlyAfterCharges`.
