# `status` showed no lag for a location that lacked the log

- **Found by:** a model tester.
- **How it showed:** For a minute after the nodes started, a location that had missed writes, or was new after a restore, was `up 0.0s`.
- **Cause:** Misses are known only in memory, and the first comparison waited for the periodic pass.
- **Fix:** The catalog's new leader records a miss for each location, which makes it compare them at once.
- **Cost:** If the leader changes while a location is down, the others showed a lag until it returned. That was [changed later](working-location-lags-beside-a-failed-one.md).
- **Test:** `TestNewLeaderComparesTheLocationsAtOnce`.
