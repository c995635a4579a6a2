# A bundle's subgroup was taken for failing trainers

Found by a model tester. With a `where` that selected 600 of 6,000 patients and a noise multiplier of 12, round 1 was charged, discarded and paused. A table of only those 600 trained well.

**Cause.** The test for empty sums compared the noised count with the charged patients, and a bundle charges its whole table.

**Fix.** With `where`, it compares an empty sum with a count of two standard deviations. Larger subgroups keep the test's error rate, and an empty one is detected after about five rounds instead of one.

**Rejected.** Turning the test off, which would let a `where` that selects nobody train on noise to the end.

**Test.** `TestSubgroupIsRejectedOnlyIfItIsEmpty`.
