# An account learns of a merge late, and omits the cost of shared releases

Found by a model that read the [fix for merges](bug-account-ignores-merges-and-reassigned-policies.md). The ledger enforces both, so they matter only if it
later loses the merge or its charges. An operator that lies can hide a merge from any account.

**Open, for the delay.** A merge is on the duplicate's shard, and nothing that a client receives in a round shows it. A denial would not do as a trigger:
the hospital stops naming the duplicate, and the tokens may be in different studies. Asking before every join was tried, at b1b1034, and made the
test's account omit the person. It lists all of the account's patients: with a million on a local cluster, selecting 2,000 took 80 ms instead of 0.04 ms, and each join of each
study would read 5 MB from the ledger. The join must also wait for every shard, or it can still miss a merge, so one shard's outage would delay every study. It was dropped.
A count of merges that a client could poll would save the bytes but not that wait, and would show a hospital the merges of others.

**Open, for the cost.** An account keeps one total for each token, and not the rounds that had it. The totals give no bound for sampled rounds, so the account
could only exhaust every person whose tokens both have spend. The ledger's figure covers all hospitals, and cannot be divided among them.

**Tests.** `TestAccountLearnsMergeByTheNextRound` and `TestAccountCountsReleaseThatHadBothTokens` are expected to fail.
