# The demo waited for a study that had paused

Found by CI, where `TestDemoTrainsAndAudits` once timed out in round 2. A model reproduced it by repeating the test with its logs kept.

**Cause.** Three of eight clients drew a simulated dropout, which left 54 patients, below the 55.5 that the model needs. The round was nearly pure noise, so the
study paused, and the demo never resumes it. A demo of fewer than 56 patients failed in the same way.

**Fix.** The demo's study allows noisy rounds. Its patients are synthetic, and its table shows each model's accuracy. A pause for
any other reason ends the demo at once with that reason, instead of a timeout.

**Tests.** `TestDemoContinuesAfterANoisyRound` and `TestWaitForReleaseReportsAPausedStudy`.
