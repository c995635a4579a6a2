# A delayed retry undid a later pin or pause

Found by a model tester.

- **How it showed:** After 32 further calls, the retry of an unpin deleted a pinned version.
- **Cause:** A study remembered only its last 32 request IDs.
- **Fix:** From cluster version 3 each ID is stored for good, under its own key. The catalog keeps those of policy updates too.
- **Cost:** One key for each pin or change of state.
- **Test:** `TestRepeatedControlRequestHasNoEffectAfterManyOthers`.
