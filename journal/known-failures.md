# Failures known from similar systems

Each of these failures of other consensus, privacy or aggregation systems has its own tests.

| Failure | Tests |
| --- | --- |
| A follower that lost its log panics | `TestFollowerWithLostLogRecoversWhileLeaderIsUp`, `TestFollowerWithLostLogWaitsWhileLeaderIsDown`, each with an empty and an old disk |
| Replicas diverge after a crash during apply | `TestCrashDuringApplyDoesNotDiverge`, and its `BudgetShard` and `DecisionGroup` variants |
| A paused leader answers from old state | `TestPausedLeaderServesNoStaleRead` |
| A long unapplied log starves heartbeats | `TestLongUnappliedLogDoesNotStarveHeartbeats` |
| A commit succeeds after expiry | `TestCommitAtTheDeadline` |
| A retry is ambiguous once its record is collected | `TestRetryAfterCollectionIsUnambiguous`, `TestLateReserveIsRefused` |
| A cost is zero, or falls with less noise | `TestCostIsPositiveAndMonotone` |
| The divisor leaks the cohort's size | `TestDivisorIsPublicOrNoised` |
| Extreme gradients escape clipping | `TestAddGradientClipsExtremeValues`, `TestZeroingOnePatientStaysWithinSensitivity` |
| Noise is repeated or misshapen | `TestSamplesAreUncorrelatedAcrossBuffers`, `TestTailMatchesMassFunction`, `TestLowBitsAreUniform` |
| A mask ignores part of its seed | `TestMaskMatchesKnownAnswers`, `TestEverySeedBitChangesTheMask` |
| A sum wraps around, or is wrong after a dropout | `TestTwoThousandClientsSumExtremeValues`, `TestSumIsExactWithDropoutAtEveryStage` |
| Clients differ in parameters; a block boundary or a long run breaks a sum | `TestTrusteeNamesClientWithDifferentView`, `TestSumIsExactAroundEveryBlockSize`, `TestThreeClientsCompleteAThousandRounds` |
| Strangers share an all-zero token | `TestValidateRefusesInvalidFiles`, `TestSplitTokensRejectsBadInput` |
