# A key that version 4 had dropped could open in an added group

- **Found by:** a model tester, as a lead from reading the code. A test of the sealer confirmed it.
- **How it showed:** Version 4 dropped a UUIDv7 key from a clock that was ahead. Groups were added, and later drops passed the key's time before the sealer had read that segment. The group then delegated the key instead of refusing it, so it could be charged again.
- **Cause:** The sealer omitted each key that the group's current bound refuses. For a key that hashes to an added group, the earlier bound of the delegation applies.
- **Fix:** It omits only the keys whose time is not after their segment's end. That segment's own drop has covered those, before any delegation.
- **Rejected:** Reporting the delegations' bounds to the sealer, which needs a new field for the same result.
- **Ruled out:** A false 404 does not make the sealer pass over an object, because a listing must confirm a loss (`TestFalseAbsenceOfAnObjectForgetsNoKey`).
- **Test:** `TestForgottenKeyFromAFastClockStaysRefusedAfterADelegation`.
