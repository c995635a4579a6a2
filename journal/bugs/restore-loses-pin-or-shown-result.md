# A restore lost a version that was just pinned, or a result that was just shown

- **How it showed:** If every disk was lost within about a second, an acknowledged pin had no version, and an evaluation report that a researcher had read was gone. A test had hidden it by waiting for the archive first.
- **Cause:** A pin waited for the log, and a loop wrote its weights up to a second later. A release waited for neither.
- **Fix:** A pin also waits for the weights. The queries that show results wait for the release's entry and the weights, once for each new result. A model is written to whichever locations take it, so one full location blocks neither.
- **Rejected:** A release that waits would slow the round, and readers would see its version all the same. A barrier for the whole group would make every transaction and every study's reads wait for one study's evaluation.
- **Limits:** While no location works, results are shown without the wait, because reads must continue. A round that is charged and not yet read can still be lost: its sum is not archived, and even an open round is charged in full. Only pinned results wait, which leaves out the first format's evaluations and those beyond 1,000 pins.
- **Tests:** `TestRestoreKeepsAVersionWhosePinWasJustAcknowledged`, `TestRestoreKeepsEvaluations` and `TestRestoreKeepsTheFiguresThatWereShown` each failed in two of two runs before the fix. The disaster check now pins versions.
