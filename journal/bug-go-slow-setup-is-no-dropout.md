# A Go trainer that was late before `AddGradients` never got `ErrTrainerFailing`

Found by a model tester. It dropped out of all 15 rounds, and `Run` returned nil.

**Cause.** Every `ErrTrainerTooSlow` was attributed to a short window.

**Fix.** It counts as lateness, which is excused only if the window was short when the trainer started.

**Test.** `TestSlowSetupIsADropoutOnlyInASufficientWindow`.
