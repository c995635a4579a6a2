# A study without an aggregator claimed to wait for hospitals

Found by a model tester, with only an aggregator of version 3. A tuned study and a statistics study had all approvals, and `study watch` said that they waited for those.

**Cause.** Any running study without an attempt got that message.

**Fix.** `study show`, `study watch` and the progress bar say when a study has no aggregator. Also, `study results` no longer says "no results yet" of a study that has ended.

**Tests.** `TestStudyWithoutAnAggregatorDoesNotWaitForHospitals` and `TestEndedStudyAnnouncesNoFutureResults`.
