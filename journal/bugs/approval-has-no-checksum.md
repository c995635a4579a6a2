# One inverted bit could raise an approval's round limit

Found by a model that looked for files without a test of damage. A changed digit leaves a valid record, so `round_limit` could go from 20 to 30.

**Cause.** The reader checked only that the record was in its canonical encoding.

**Fix.** Records of format version 2, and the account's copies of their round counts, have a CRC-32. A record of version 1 gets one when the agent rewrites it at its start.

**Test.** `TestEveryInvertedBitAndTruncationEndsTheApproval`.
