# A Go program ignored `agent revoke`

Found by a model tester. A program that loaded the agent's configuration was charged for every round of a revoked study.

**Cause.** Only the daemon read the approvals.

**Fix.** An `Agent` from `LoadConfig` fails with `ErrRevoked` when it opens the study, awaits an attempt, is admitted or uploads. A study without a
record works as before.

**Test.** `TestLibraryLeavesRevokedStudy`.
