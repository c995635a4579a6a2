# One stall ended a healthy program

Found by a model tester. With about 13 sampled patients, a program that blocked once got "the trainer keeps failing".

**Cause.** Two stalled rounds could leave the score just below the threshold for waiting, and the third then reached the one for leaving.

**Fix.** After the first round that a call outlasts, its rounds raise the failure score to at most one full increment below the threshold
for leaving. They count in full toward waiting. A second tester ended a stall inside a window, which made that round's call late too, so a call
that starts during a stall and fails continues it.

**Cost.** A program with a small sample that stalls in every call is charged for more rounds before it gets the error.

**Tests.** `TestOneStallDoesNotEndParticipation`, `TestStallThatEndsInsideAWindowIncludesThatRound` and
`TestRepeatedStallsEndParticipation`.
