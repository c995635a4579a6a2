# A slow shard stopped every round of a sampled study

Found by a model tester.

- **How it showed:** Agents refused each admission with `upload_time_left is 749.7ms, expected at least 750ms`.
- **Cause:** After a slow reservation the aggregator granted exactly the agents' minimum, of which the answer's travel took a part. A study without a
  period got no extension.
- **Fix:** A sampled study gets three quarters of its training time, where agents require half, and a study without a period may extend its deadline
  by 5 s.
- **Cost:** A sampled study gives up a late retry somewhat earlier in its slot.
- **Test:** `TestSampledStudyKeepsAMarginAboveTheAgentsMinimum`.
