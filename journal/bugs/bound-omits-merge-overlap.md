# A merge after a restore with bounds omitted the overlap

A model tester found it on real processes. Two tokens on different shards were in four rounds, and were then merged, for 0.483 of the allowance. The kept token's shard came from an older backup, and the duplicate's from a newer one.
With true bounds, the repeated merge charged 0.302.

**Cause.** A restore charges nothing to a duplicate, which has been denied since its merge began. The kept token's lost rounds had become a bound without a study, and the duplicate had no such spend. So the merge saw no release that could have had both.

**Fix.** With a bound, the restore names the duplicates of each person of whose merge some shard lacks the start, and they are charged like any patient. The result is that of two shards from the older backup:
the person is exhausted, unless the operator passes `--assume-unsampled`.

**What failed.** The first version named the duplicates of every unfinished merge. A second model tester showed that this exhausted a person whose tokens were all suspended before the backup.
The second looked only at the kept token's shard. A third model tester took one duplicate of three tokens from an older backup: the repeated merge with `--assume-unsampled` gave 0.199 for a true 0.224.

**Rejected.** Charging every duplicate makes a repeated merge of any earlier person count the bound twice. A rule in the merge cannot tell this duplicate from one that was enrolled after the restore.

**Open.** A fourth model tester showed two remainders on real processes. If two tokens were merged after a third one's shard ends, and no log has the third's merge, the first duplicate stays exempt:
merging the third with `--assume-unsampled` gave 0.199 for a true 0.224. And if a third token's merge races the backup, a long-denied duplicate bears the bound, so the person pays 9 shares instead of 4.
That hit about 3% of persons who were merged during a backup, and comes from the last change. We kept it, because it errs on the safe side. Both need the time at which a duplicate was suspended, which no record has.
We did not try to store it. `TestDuplicateBearsTheBoundOnlyIfSuspendedAfterAShardsEnd` is expected to fail.

**Cost.** With over 64 shards, such a restore opens each shard once more.

Tests: `TestBoundIsChargedToADuplicateOnlyIfAShardLacksItsMerge` and `TestBoundIsChargedToADuplicateIfAnotherOnesShardLacksTheMerge`.
