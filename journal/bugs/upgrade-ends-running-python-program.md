# Upgrading an agent ended its running Python programs

Found by a model tester, in a rolling upgrade with real processes.

- **How it showed:** Every program with the package of version 3 raised "the agent now has a different study named ..." once its agent restarted as version 4.
  A program that started after the upgrade worked, which is all that had been tested.
- **Cause:** On a reconnection, the package compares the whole answer to `open` with its first one. Version 4 had shortened the training window at a sampling
  rate of 1, and added `evaluation_groups`.
- **Fix:** Protocol version 1 gets the answer of version 3. The agent still limits the training time to its own window.
- **Test:** `TestTiming/reconnection_of_version_3`.
