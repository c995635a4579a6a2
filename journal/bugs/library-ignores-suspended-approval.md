# A Go program ignored a suspended approval

Found by a model tester. After a restore from a copy, a revoked study was charged for three rounds.

**Cause.** A Go program needs no approval, and took a suspension for the lack of one.

**Fix.** A suspension is `ErrRevoked` until the study is approved again.

**Test.** `TestSuspendedApprovalStopsAGoProgram`.
