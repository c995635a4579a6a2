# A report claimed "0% to 5%" denied when a quarter was exhausted

Found by a model tester, with agents built from version 3's library. One study exhausted 60 of 240 patients. The next one ran without them, and
its report, which is meant for publication, gave a denied fraction of 0% to 5%.

**Cause.** An agent of version 3 leaves exhausted patients out of its join, and an empty list of omissions looked like none. An aggregator of
version 3 drops the list. The report also ignored rounds that were charged before the upgrade.

**Fix.** A join states that it reports omissions, and the study counts the charged rounds in which every join did. Unless that is all of them,
only the lower bound is shown. The ledger cannot measure the rest, because it never learns such an agent's cohort. Pausing was rejected, since
rounds must continue through an upgrade.

**Tests.** `TestReportBoundsTheDeniedFractionOnlyIfEveryRoundWasMeasured`, and the dropouts of `TestRounds`.
