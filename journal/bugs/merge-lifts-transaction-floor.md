# A merge removed the duplicate's transaction floor

- **Found by:** a model tester.
- **How it showed:** A token under a policy with a floor of 0.5 was merged into one without a floor. Direct transactions then left 0.04 of the allowance.
- **Cause:** The shard applied only the floor of the kept token's policy.
- **Fix:** From version 5, a kept token has the highest floor of its policies. Floors are compared in units, which is exact at one Rényi order.
- **Cost:** On a shard with a merge across policies, one more lookup for each patient of a transaction that has a floor.
- **Test:** `TestKeptTokenKeepsItsDuplicatesFloor`.
