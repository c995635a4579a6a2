# The mutation test can miss an answer that precedes its write

At ed14811f, `make mutation-test` failed, because no check reported the seeded defect `archive_answers_before_write`. It caught every other defect. The two whole runs before it, and ten runs of that defect alone, caught this one too.

**Cause.** Only the disaster test checks that defect, with five losses at random moments. A healthy archive is only slightly behind, so presumably all five missed an early answer. The product has no such defect.

**What failed.**

- The scenario `both_locations_down` reported a violation in six of six runs, but it was that the repository had no archive, and not the early answer.
- `TestOutageOfEveryLocationLosesNothing` passes with the defect, probably because a node that knows of an outage refuses calls before it proposes them.
- A new test hung the only bucket, and required a withdrawal not to be answered. With the defect it failed as intended under `go test`, but passed in the mutation test, which sets `GOMAXPROCS=2`.
  An enrollment timed out there even with the defect. We did not find out why, and did not keep the test.

**Open.** The check is unchanged, so it can miss again. No ordinary test is known to catch that defect for the right reason.
