# Two agents could share a revocation marker

Found by a model tester. Revoking `sepsis` for the agent `icu.adult` also revoked `adult.sepsis` for `icu`.

**Cause.** The file's name joined both with a period. So did that of the count of used rounds.

**Fix.** A plus sign joins them, which no name contains. No release has written these files.

**Test.** `TestNamesWithPeriodsHaveDistinctMarkers`.
