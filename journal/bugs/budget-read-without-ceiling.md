# A budget read showed a policy without its ceiling

**Found by** one failure of `TestDamagedMetadataFileStopsNodeOrIsHarmless` on a busy machine. After a start with a truncated `policies.cache`, `GetBudget` had the right
balance, and a policy with `max_allowance_share` 0.

**Cause.** A shard's copy of a policy has no ceiling, and the node replaces it with its cached one. If the shard recovered before the node had fetched the catalog's policies,
the shard's copy was returned. Version 3 has the same code. The cause is from reading it: 12 more runs of the test passed without the fix.

**Fix.** A node that lacks the policy asks the catalog and every decision group at once, for at most a second. At first it asked only the catalog, and showed 0 for
as long as that was down. It then still returned the shard's copy if no group answered, so that a balance depended only on its shard. That is a wrong answer, so the node
now also asks its peers' caches, and otherwise fails as `UNAVAILABLE`, which clients repeat at another node.

**Cost.** A read fails while no reachable node has ever cached the patient's policy.

**Test.** `TestBudgetHasItsCeilingAtANodeThatMissedThePolicy` and `TestBudgetReadFailsUntilANodeHasItsPolicy`.
