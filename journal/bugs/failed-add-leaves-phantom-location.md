# A failed `archive add` made a restore demand that location

- **Found by:** a model tester.
- **How it showed:** `backup verify` failed from then on, and `restore prepare` asked for `--lost-location` and bounds.
- **Cause:** The uncommitted record had the highest version, and nothing superseded it.
- **Fix:** Cancelling a change is a commit, whose record supersedes the pending one. [The design](../location-changes.md) has the rejected options and the cost.
- **Test:** `TestChangeSurvivesEachFaultAtEachStorageCall`, `TestUncommittedRecordOfVersionFourIsSuperseded`.
