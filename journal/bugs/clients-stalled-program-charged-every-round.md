# A suspended program was charged for every remaining round

Found by a model tester. A program that was suspended in round 2 of a sampled study had its patients charged for all 12 rounds, for noise.

**Cause.** The agent joined every attempt while the socket was open. `Run` did the same while a late trainer was still running.

**Fix.** The daemon joins only after a `next` request, and `AwaitAttempt` waits for a stalled trainer, in both cases
[without revealing a secret sample](late-trainer-reveals-sample.md). A session that ends during a join cancels
it, before the sample is drawn, which is an uncharged dropout. A round counts against `--rounds` only once the client is
in its roster, and a session at its limit ends as soon as its last round is over.

**Cost.** One thread that drives several sessions must send `next` on all of them before it reads an answer. A program that stalls after it has
asked is still charged for two to five sampled rounds. One that restarts during a join misses that attempt.

**Tests.** `testStalledProgram`, `testDisconnectionWhileJoining`, `testRoundLimitBeforeNextSlot` and
`TestStalledTrainerJoinsUntilNoisedCountsShowIt`.
