# A first snapshot could miss a location that works

Found by CI. A restore from the second of two locations, seconds after `status` had called the archive complete, failed with "no location has a readable snapshot".

**Cause.** A node writes snapshots only to the locations whose key it has checked. If one location passed that check a moment before the other, a group's first snapshot
went to it alone. The other got it from the next backfill, up to a minute later, and showed neither an error nor a lag meanwhile.

**Options.** The test could have waited for the backfill, but an operator has no way to. A second snapshot for each location that lacks one would repeat without end if that location refuses only snapshots.

**Fix.** A first snapshot waits until every location has passed its check or failed, which takes at most 5 s.

**Test.** `TestLocationWithASlowFirstCheckGetsTheFirstSnapshots`.
