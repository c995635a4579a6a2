# A duplicate's access log omitted a correction that named it

- **Found by:** a model tester.
- **How it showed:** The operator corrected a prior spend through a merged token. `audit access` for that token did not list the correction.
- **Cause:** The duplicate's shard only forwards the call, and the kept token's record named the kept token alone.
- **Fix:** From version 5 the duplicate's shard returns its index, and the one record names both. A search by patient already reads every shard.
- **Rejected:** A record on the duplicate's shard. Before the correction it would also log refused ones, and after it a crash could lose it.
- **Limit:** A correction that names the kept token is only in that token's list.
- **Test:** `TestCorrectionIsInItsDuplicatesAccessLog`.
