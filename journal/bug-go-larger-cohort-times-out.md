# A Go program that named more patients than it had rehearsed had all of them late

Found by a model tester. It rehearsed 320 patients and then named 640, who were charged in three rounds for no gradient.

**Cause.** The rehearsed time applied to any number of patients, while each call's timeout shrank.

**Fix.** For a larger sample, the required time grows with each worker's calls or, without `AddGradients`, with the patients. It uses the bound on the
sample's size, which depends on no record or sampling coin. An attempt that leaves less fails with `ErrTrainerTooSlow`, uncharged.

**Cost.** Without `AddGradients`, a trainer's fixed setup time is scaled too.

**Limit.** Up to twice as many patients can get more workers instead of more calls for each. Their timeouts are then unchanged, but they compete for processors.

**Tests.** `TestMorePatientsThanRehearsedNeedMoreTime` and `TestCallersLoopNeedsTimeInProportionToItsPatients`.
