# A stalled scrub postponed the next one by ten times the stall

- **Found by** a model reviewer, who saw that `TestSealedHistorySurvivesKillsDamageAndRestores` had been given 5 minutes for a repair instead of 1.
- **Cause:** The pause after a scrub was ten times its elapsed time, to keep its share of a location's capacity low. That time included every wait for a starved CPU or a hung location. After a stall of an hour, damage went unnoticed for ten.
- **Fix:** The duration counts only up to what the reads justify: their paced time, and 50 ms for each object, but at most one interval for all objects. No pause became longer.
- **What failed:** The 50 ms alone. A second model reviewer measured a pause of 81 s in that test after a stall of 6 s, because its objects are many and small. Its bound is now 20 s and ten times the paced time.
- **Cost:** A location that takes over 50 ms for an object is scrubbed more than a tenth of the time, still one object at a time. So is a history whose requests take over an interval in all, 10 minutes by default.
- **Test:** `TestScrubPauseFollowsItsReadsAndNotItsStalls`. The cluster's test has its 1 minute again. CI's failure of it was never reproduced, so that this was its cause is likely, not shown.
