# A delayed retry of a correction was applied again after a merge

- **Found by:** a model tester.
- **How it showed:** The operator corrected an entry to 10% of the allowance, the hospital imported 90%, and the token was merged as a duplicate. A retry of the correction
  lowered the entry to 10% again.
- **Cause:** Only the shard that applied a correction kept its request ID, and the retry was forwarded to the kept token's shard.
- **Fix:** From version 5 the IDs are in the person's set of entries, which a merge unites.
- **Rejected:** Looking the ID up at the duplicate misses a chain of merges, because the first token names the last one directly.
- **Cost:** A corrected patient always has a record, with 8 bytes for each correction. The ID of a correction that version 4 applied stays on its shard.
- **Test:** `TestRetryOfACorrectionHasNoEffectAfterMerges`.
