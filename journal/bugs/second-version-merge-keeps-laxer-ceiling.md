# A person merged by version 2 kept only the kept token's ceiling

Found by a model tester. After the upgrade, a transaction above the ceiling of the duplicate's policy still admitted the person.

**Cause.** Only a merge's last step gave the kept token's shard the duplicates' policies, and version 2 did not send them.

**Fix.** From cluster version 3, the catalog's leader reads each merged person once, and proposes the missing policies to the kept token's shard.
A cursor in the catalog records its progress. A restore deletes the cursor, because a shard's backup may be older than the catalog's.

**Cost.** One read for each merged token after the upgrade and after a restore. The earlier rule applies until the leader reaches the person,
which needs a majority of each shard with a merged token.

**Test.** `TestMergesOfSecondVersionGetBothCeilings` and `TestBindingOfCeilingsResumesAfterAnyInterruption`.
