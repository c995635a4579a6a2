# A merge removed the duplicate's transaction floor

- **Found by:** a model tester.
- **How it showed:** A token under a policy with a floor of 0.5 was merged into one without a floor. Direct transactions then left 0.04 of the allowance.
- **Cause:** The shard applied only the floor of the kept token's policy.
- **What failed:** Applying the highest floor of the person's policies, in units. A duplicate's floor is a share of another capacity at another Rényi order, so a model tester had a person who had spent nothing denied for good. That was undone.
- **Fix:** From version 5, `Reserve` also has each floor as a share. A kept token must keep the highest share of its own and its duplicates' policies, of its own capacity less what the merge withholds. So a person who has spent nothing is always above the floor. The first form left the kept token's own floor in units, and another model tester had an unspent person denied by that one.
- **Cost:** None unless there are several policies and one has a floor. Each patient of a direct transaction then takes a lookup in a set, and a merged one the read of a record.
- **Tests:** `TestOwnFloorOfAKeptTokenIsAShareOfTheMergedCapacity`, `TestKeptTokenKeepsItsDuplicatesFloor`, `TestMergedPersonKeepsTheDuplicatesFloor`.
