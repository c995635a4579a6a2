# A rehearsal of no patients erased an earlier timing

Found by a model tester, as a regression of aff6c4f. A program rehearsed 100 patients and then none. Every round returned `ErrRehearsalRequired`, uncharged.

**Cause.** `runRehearsal` stored each timing, also one without a patient's time.

**Fix.** Such a rehearsal keeps a declared or rehearsed timing (`TestEmptyRehearsalKeepsAnEarlierTiming`).
A second model tester found that this discarded a longer setup time, which now raises the timing (`TestEmptyRehearsalRaisesAShorterTiming`).

**Open.** Without an earlier timing, the setup's time and the default of 1 s a patient are each compared with the whole window. The same tester had three sampled
patients charged for no gradient. Adding the two is untried. `TestEmptyRehearsalLeavesTimeForThePatients` is expected to fail.
