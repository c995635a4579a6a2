# After merges, the dashboard and `status` counted different patients

Found by a model tester. The dashboard counted persons, and `status` counted tokens.

**Cause.** A shard's histogram omitted duplicates, and its statistics did not.

**Fix.** Both use one set of duplicates, which a shard derives from its records. The counts of a backup and of a restore follow.

**Cost.** Opening a shard reads one record for each duplicate or overspent patient.

**Test.** `TestStatisticsAndHistogramCountAMergedPersonOnce`.
