# The agent's socket ignored unknown and missing fields

Found by a model tester. After `start` with `patientCount`, a hospital trained none of its patients, without an error.

**Cause.** A missing field was read as 0, and an unknown one skipped.

**Fix.** Both are refused, and so is a payload where none applies. The connection stays open.

**Test.** `TestRequestWithUnknownOrMissingFieldIsRefused`.
