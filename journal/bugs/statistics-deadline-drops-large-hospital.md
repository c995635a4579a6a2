# Statistics had 2 s, so a large hospital missed their only round

A model tester found it. With `min_client_count = 3`, a covariance of 64 columns over 600,000 patients on two cores was late, and the study completed with 2% of its cohort.

The agent gave statistics the short default of a training round, which grows only after a dropout. They now get the whole window, as an evaluation does, if the round may go ahead without a client.
Such a round takes about 15 s instead of 3 with the default timeouts. If it needs every client, the short default stays: a dropout repeats the round with a longer time.

Test: `TestStatisticsGetTheWholeWindowUnlessADropoutRepeatsTheRound`.
