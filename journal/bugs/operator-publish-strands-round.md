# One publication of two manifests stranded rounds

Found by a model tester. A file with two successive replacements removed 2f trustees at once, and the rounds that committed in the next
seconds were never released.

**Cause.** The limit of f applied to each manifest, and not to a publication. See also [the race with
commits](rounds-two-manifests-strand-round.md).

**Fix.** The ledger publishes such a chain in steps that each remove at most f, and checks the charged rounds before each. Refusing it would
have left no way on for an operator who has only the last file.

**Cost.** A refused publication may have put its earlier manifests into force.

**Test.** `TestRemovedTrusteesCannotCommitARound` and `TestChainStopsAtTheManifestThatAChargedRoundSurvives`.
