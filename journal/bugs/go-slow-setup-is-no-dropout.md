# A Go trainer that was late before `AddGradients` never got `ErrTrainerFailing`

Found by a model tester. It dropped out of all 15 rounds, and `Run` returned nil.

**Cause.** Every `ErrTrainerTooSlow` was attributed to a short window.

**Fix.** It counts as lateness, which is excused only if the window was short when the trainer started.
A second model tester found that this ended a trainer that kept its declared time. `AddGradients` requires all of that time again, because the calls'
share of it is unknown. A trainer that has not exceeded its declared time is therefore excused too.

**Open.** That trainer still drops out. Subtracting the elapsed time could make charged patients late after an unusually slow setup.
`TestDeclaredTimeIncludesTheSetup` is expected to fail.

**Test.** `TestSlowSetupIsADropoutOnlyInASufficientWindow`.
