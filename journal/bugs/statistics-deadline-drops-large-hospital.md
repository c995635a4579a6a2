# Statistics had 2 s, so a large hospital missed their only round

A model tester found it. With `min_client_count = 3`, a covariance of 64 columns over 600,000 patients on two cores was late, and the study completed with 2% of its cohort.

The agent gave statistics the short default of a training round, which grows only after a dropout. The default now also covers a bound that follows from the statistics and the number of named patients, which the service knows.

**The first fix failed.** It gave statistics the whole window. A second model tester showed that this left 2.7 to 4.5 s for the upload instead of 15, so a hospital with 1 Mbit/s missed the round.
The bound alone did the same to a hospital of 95,000 patients, as a third one showed, so it now takes at most half of the window. A hospital whose sum needs more than that still misses a round that may go ahead without it.

Tests: `TestStatisticsGetTheTimeThatTheirSumMayNeed` and `TestSumTimeGrowsWithPatientsAndProducts`.
