# An account whose synced end was zeroed was accepted

Found by a model tester. The agent started, and had forgotten 3 of 12 rounds.

**Cause.** Trailing zeros counted as a torn write, whatever their length.

**Fix.** After each sync the lock file gets the synced length. A file that is shorter, or missing, is corrupt.

**Cost.** One small write for each round. To start a new account on purpose, remove the lock file too.

**Test.** `TestLossOfSyncedFramesIsCorruption`.
