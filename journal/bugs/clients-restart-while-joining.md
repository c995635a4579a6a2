# A join outlived the program that had asked for it

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** The end of a session did not cancel its join.

**Fix.** It now does, before the sample is drawn, which is an uncharged dropout. It was fixed with [the suspended program](clients-stalled-program-charged-every-round.md).

**Test.** `testDisconnectionWhileJoining`.
