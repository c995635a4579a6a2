# One node's clock unlocked a policy's pool early

- **Found by:** a model tester.
- **How it showed:** After one command from a node whose clock was a year ahead, the pool had a year's units, and then gained none for a year.
- **Cause:** A command carried the wall clock of the node that proposed it, and the catalog never moves its time back.
- **Fix:** Every command and query of the pools carries a time that the clocks of a majority of the catalog's voters have reached. A node surveys them at most
  every 10 s, and adds monotonic time in between. If no majority answers, the last survey serves, and without one the call is `UNAVAILABLE`.
- **Rejected:** Taking the units back at the next earlier time leaves the grants that the jump has started. A monotonic clock alone keeps a wrong time of the boot after
  its correction. The lowest of the first majority of answers lets one slow clock date a new grant as abandoned, so answers that disagree wait up to 1 s for the rest.
- **What failed:** The survey used only direct links, so a model tester's node behind cut links answered no call about projects. It now also asks through the other nodes (`TestProjectsAreListedBehindACutLinkToTheCatalog`).
- **Cost:** One round trip to the voters in 10 s, at the catalog's leader and at a node that serves a call about projects, policies or a new study. A node of version 4 reports no time,
  so the protection starts with the upgrade's end.
- **Tests:** `TestMajorityTimeIgnoresAMinorityOfWrongClocks` and `TestMajorityTimeNeedsOneSurveyAndFollowsACorrection`. They replace an expected failure of the state machine, which
  cannot tell a jump from an idle year.
