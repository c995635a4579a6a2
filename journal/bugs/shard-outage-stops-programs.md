# While one shard was down, no training program could start

Found by a model tester. A new study had no attempt in 50 s, and an agent's restart stalled a running one.

**Cause.** Resolving a program's tokens needed every shard.

**Fix.** `ResolveAvailableTokens` asks each shard separately. The agent gives the program a placeholder for each remaining token, resolves those in the background,
and translates between the two. So their patients join later rounds without a change of the program or the protocol. A Go program calls that function itself.
Like a round, a start needs half of the shards: without that, a second tester saw a study use all rounds on a quarter of its patients.

**Cost.** Such a start takes 30 s for each list of tokens. A token of that shard that is not enrolled ends the session only once the shard answers.

**Tests.** `TestResolveAvailableTokensOmitsOnlyADownShard` and `TestPlaceholdersStandForTokensOfADownShard`.
