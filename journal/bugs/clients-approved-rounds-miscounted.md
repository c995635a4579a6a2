# An agent miscounted its approved rounds

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** A round could count against `--rounds` although the client was not in its roster. After the last approved round, a program waited for the next slot.

**Fix.** A round counts only once the client is in its roster, and a session ends as soon as its last round is over. It was fixed with [the suspended program](clients-stalled-program-charged-every-round.md).

**Test.** `testRoundLimitBeforeNextSlot`.
