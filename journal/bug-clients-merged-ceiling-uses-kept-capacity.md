# A merged person's ceiling is that of the kept policy (open)

Found by a model tester. After a merge of a token with epsilon 3 into one with epsilon 8, one transaction spent 95% of the person's allowance,
although both ceilings were 0.25. The allowance itself holds.

**Cause.** A merge withholds the difference of the capacities as spend. Ceilings apply to a policy's cost before any shard is asked, and a
study's limit is one sum for each policy in its decision group. Neither has a term for a person.

**Not fixed.** A limit for one person would need each study's spend of that person in every reservation. Refusing to keep the laxer token
forbids a documented use, and does not help when the orders force that direction. Where the orders are equal, keeping the stricter token
avoids it.

**Test.** `TestMergedPersonKeepsTheStricterCeiling`, as an expected failure.
