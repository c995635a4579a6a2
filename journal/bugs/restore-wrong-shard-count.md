# A backup omitted shards, and `verify` accepted it

Found by a model tester. With a lower `shard_count` in the timer's file, it had 49 of 100 patients, and replaced the complete one.

**Cause.** The groups came from the configuration.

**Fix.** `create`, `verify`, `prepare` and pruning compare them with the placement in the backup's catalog.

**Test.** `TestCreateLosesNoGoodBackup`.
