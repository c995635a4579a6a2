# An agent cached every study for good

Found by model testers. Its memory grew by one model for each study, and after a restore it refused a new study that reused a name.

**Cause.** Nothing evicted a feed or its model.

**Fix.** Both are evicted when the agent sees the study end, or when the approved hash differs from the cached one.

**Cost.** A study that the program leaves before its end stays cached until the agent restarts.

**Tests.** `TestEndedStudyIsNotCached` and `TestReplacedStudyOpensWithItsNewHash`.
