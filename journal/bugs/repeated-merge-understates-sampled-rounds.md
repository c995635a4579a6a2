# After a restore, a merge's advice understated sampled rounds

Found by a model tester. The repeated merge advised `--assume-unsampled` unless a sampled direct transaction had included both tokens. None had, and the spend fell from 0.331 to 0.031.

**Cause.** A restore stores the gap's rounds as direct spend, so the flag covers them too.

**Fix.** The advice names those rounds.

**What remains.** Without the flag, a merge exhausts a person if a restore has charged both tokens, although the lost ledger had a bound. A shard has only the total of the gap's charges,
and the overlap of sampled releases is no function of their total. For `--unrecorded-share` nothing else is known, so no bound exists. For recorded releases, a restore
could store each mechanism. That changes the shards' format, and was not tried.

**Tests.** `TestUnboundedOverlapHintCoversRoundsOfARestoresGap`. `TestMergeAfterARestoreBoundsTheOverlapOfTheGap` is expected to fail.
