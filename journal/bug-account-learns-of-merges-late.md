# An account learns of a merge late, and omits the cost of shared releases

Found by a model that read the [fix for merges](bug-account-ignores-merges-and-reassigned-policies.md). The ledger enforces both, so they matter only if it
later loses the merge or its charges. An operator that lies can hide a merge from any account.

**Open, for the delay.** A merge is on the duplicate's shard, and nothing that a client receives in a round shows it. A denial would not do as a trigger:
the hospital stops naming the duplicate, and the tokens may be in different studies. Asking before every join would list all of the account's patients
in each round of each study. No count of merges exists that a client could poll, and announcing one is a change of the protocol. It was not tried.

**Open, for the cost.** An account keeps one total for each token, and not the rounds that had it. The totals give no bound for sampled rounds, so the account
could only exhaust every person whose tokens both have spend. The ledger's figure covers all hospitals, and cannot be divided among them.

**Tests.** `TestAccountLearnsMergeByTheNextRound` and `TestAccountCountsReleaseThatHadBothTokens` are expected to fail.
