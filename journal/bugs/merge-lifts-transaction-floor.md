# A merge removed the duplicate's transaction floor

- **Found by:** a model tester.
- **How it showed:** A token under a policy with a floor of 0.5 was merged into one without a floor. Direct transactions then left 0.04 of the allowance.
- **Cause:** The shard applied only the floor of the kept token's policy.
- **What failed:** Applying the highest floor of the person's policies, in units. A duplicate's floor is a share of another capacity at another Rényi order, so a model tester had a person who had spent nothing denied for good. That was undone.
- **Open:** A fix needs each floor's share in `Reserve`, applied to the merged capacity.
- **Test:** `TestKeptTokenKeepsItsDuplicatesFloor`, which is expected to fail.
