# A list of studies omitted healthy groups under load

Found by `TestStudyListJoinsPages`, which failed on a busy machine: the list had 27 of 40 studies.

**Cause.** A group had 1.5 s for its part of a page, which is up to 16 MiB, and was otherwise reported as unavailable. A statement's study dates
had 2 s for three queries. `ListPolicies` failed after 2 s even without a cached list to return, which failed `TestEveryCallAgainstEveryRole`.

**Fix.** Pages and dates have 15 s, and `ListPolicies` with an empty cache has the call's deadline. The router detects a group without a leader.

**Cost.** Such a call takes about 3 s just after a group has lost its majority.

**Test.** `TestStudyPageWaitsForASlowLinkButNotForAStalledGroup`. `TestStudyListJoinsPages` and `TestOversizedBatchReadsFailsOnlyItsExcessCalls` took about 50 s
each under the race detector on a busy machine, and paused the tests beside them, so they run without it.
