# An agent cached every study for good

Found by model testers. Its memory grew by one model for each study, and after a restore it refused a new study that reused a name.

**Cause.** Nothing evicted a feed or its model.

**Fix.** Both are evicted when the agent sees the study end, or when the approved hash differs from the cached one.
That left the model of every program that disconnected first, and a later model tester's agent ran out of memory under a hard cap.
A feed now also counts its open handles, and is evicted with the last. `Run` and each socket session close theirs, and the
process-wide model cache is weak. Eviction by the garbage collector was rejected, because a staged program may open a handle for each round.

**Cost.** A program that reconnects alone reads the study from the ledger and downloads its model again. A staged Go program that
leaves a study must call `Study.Close`.

**Tests.** `TestEndedStudyIsNotCached`, `TestStudyIsCachedUntilItsLastHandleCloses`, `TestCanceledRunIsNotCached`,
`TestModelThatIsDecodedWithoutAFeedIsFreed` and `TestReplacedStudyOpensWithItsNewHash`.
