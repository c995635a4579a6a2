# A killed `restore prepare` left the decrypted ledger in `TMPDIR`

- **Found by:** A model tester.
- **How it showed:** Each SIGHUP or SIGKILL left one more copy, so that a repetition could run out of space.
- **Cause:** Only a deferred call deleted the directory.
- **Fix:** A command locks its directory, and first deletes its user's unlocked ones. The name has a new prefix, because a running command of version 4 holds no lock.
- **Limits:** The copy stays until the next `restore prepare` or `backup verify`.
- **Tests:** `TestScratchDirectoryOfAKilledCommandIsDeleted`
