# A Go program that named more patients than it had rehearsed had all of them late

Found by a model tester. It rehearsed 320 patients and then named 640, who were charged in three rounds for no gradient.

**Cause.** The rehearsed time applied to any number of patients, while each call's timeout shrank.

**Fix.** For a larger sample, the required time grows with the patients, or with each worker's calls if those grow faster. It uses the bound on the
sample's size, which depends on no record or sampling coin. An attempt that leaves less fails with `ErrTrainerTooSlow`, uncharged.
A second model tester found that a first version scaled neither the time before `AddGradients` nor a rehearsal of no patients. The latter now sets only a lower bound,
which a third tester found missing (`TestEmptyRehearsalKeepsItsSetupTime`).

**Cost.** A trainer's fixed setup time is scaled too, and so are calls that would run in parallel.

**Tests.** `TestMorePatientsThanRehearsedNeedMoreTime`, `TestCallersLoopNeedsTimeInProportionToItsPatients`, `TestTimeBeforeAddGradientsIsScaled` and
`TestEmptyRehearsalAdmitsOnlyAnEmptyCohort`.
