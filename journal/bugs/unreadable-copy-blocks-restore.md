# One unreadable copy failed a restore that had another

- **Found by:** A model tester.
- **How it showed:** A store with checksums failed the read of one history object, and `restore prepare` exited with 1 after its fence. A superseded segment did the same.
- **Cause:** Any error but corruption or absence counted as the location's failure.
- **Fix:** The check of the history rewrites such a copy from an intact one. The replay passes over an unreadable segment if a later one of its writer shows that nothing is missing. Without that, both fail, and lose nothing.
- **Tests:** `TestUnreadableCopyIsRewrittenAndNeverLost`, `TestSupersededSegmentMayBeUnreadable`
