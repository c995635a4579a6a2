# A strict account paid for updates that were never masked

Found by a model tester. Twenty uncharged dropouts exhausted every patient of a hospital in its account.

**Cause.** Nothing released a hold whose update was not sealed.

**Fix.** `Join` and `ContributeUpdate` close such an update and settle it at no cost. `NewAgent` also refuses `StrictAccount` without an
`AccountDirectory`, which kept no account at all.

**Cost.** A caller of the finer stages that stops after `Join` still pays the worst case, because it could yet call `Seal`.

**Tests.** `TestReleasedHoldCostsAStrictAccountNothing` and `TestStrictAccountDoesNotPayForUnsealedUpdate`.
