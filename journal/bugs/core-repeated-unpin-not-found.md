# Two repeated study calls got a wrong answer

Found by a model tester.

- **How it showed:** The retry of an unpin that deleted its version was `NOT_FOUND`. Creating a study again with another `allow_noisy_rounds`
  succeeded without effect.
- **Cause:** The version was looked up before the request ID, and creation compared only the specification and the owner.
- **Fix:** The ID is checked first. From cluster version 3, a setting that the study never had is a conflict.
- **Cost:** None.
- **Test:** `TestRepeatedUnpinOfADeletedVersionSucceeds` and `TestRepeatedCreationMustHaveTheSameNoiseSetting`.
