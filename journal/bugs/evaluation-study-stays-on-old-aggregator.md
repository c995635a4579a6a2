# An aggregator of version 3 kept a study that it cannot parse

During a rolling upgrade, the ledger gave a study with an evaluation sum to any aggregator. One of version 3 logged "format_version is 2, expected 1" and kept the lease. The same
assignment follows a crash after a commit, so a charged round would have waited for its release.

The ledger now marks such an aggregator's lease, and none of the four ways to move a study selects it. Refusing to create the study while an old aggregator is listed would have missed one that is down at that moment.

Test: `TestThirdVersionAggregatorGetsNoStudyWithAnEvaluationSum`.
