# Concurrent merges had no access record

Found by a model tester. Of 90 concurrent merges into shared kept tokens, 3 to 6 left no record.

**Cause.** The kept token's shard wrote one only for the call that raised its token count.

**Fix.** Each duplicate's shard writes one when its kept token changes, and for the first call that names it as the duplicate. Repeating a
merge of version 2 writes one too.

**Cost.** A duplicate of concurrent merges may have two records.

**Test.** `TestOvertakenMergeHasItsAccessRecord`.
