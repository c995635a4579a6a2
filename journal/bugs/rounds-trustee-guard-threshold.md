# The guard for charged rounds used the wrong threshold

Found by a model tester. After a committee shrank from 10 to 7, `publish` left a round 3 of the 4 signers that it needed.

**Cause.** The threshold came from the current manifest.

**Fix.** It comes from the round's number of packages.

**Cost.** None.

**Test.** `TestChainStopsAtTheManifestThatAChargedRoundSurvives`.
