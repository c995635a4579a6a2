# One stall ended a Go trainer that used `AddGradients`

Found by a model tester.

- **How it showed:** After one stall that ended late in a window, 5 of 80 healthy trainers returned `ErrTrainerFailing`.
- **Cause:** The delayed call gave each patient too short a timeout, and succeeded. Only a failed call counted as part of the stall.
- **Fix:** The count of any call that started during a late one belongs to that stall, and cannot end the participation.
- **Cost:** A trainer that fails for most patients after a stall leaves one round later.
- **Test:** `TestDelayedCallThatSucceedsBelongsToTheStall`.
