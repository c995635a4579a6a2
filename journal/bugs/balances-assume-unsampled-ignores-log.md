# A slow search missed a sampled shared transaction

Found by a model tester. With `--assume-unsampled` and two paused decision groups, a merge charged 0.035 for a release that cost at least
9.2.

**Cause.** Records beyond the 3 s deadline counted as absent, and the lowest overlap of all calls was final.

**Fix.** The search always ends ([known-merge-long-access-log.md](known-merge-long-access-log.md)). A sampled shared transaction
that it finds overrides any stored overlap.

**Cost.** A merge that version 2 undercharged stays so until it is repeated.

**Test.** `TestMergeSearchesALongLogToItsEnd` and `TestRepeatedMergeRepairsAnOverlapOfSecondVersion`.
