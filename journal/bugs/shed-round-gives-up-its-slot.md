# A short overload cost every shed round its whole slot

- **Found by:** a model developer, in the [three-site benchmark](../full-size-runs.md#three-sites-after).
- **How it showed:** The ledger shed 19 rounds in 8 s, after a reboot. Each gave up within 2.3 s of its start, and could have opened for 19 s more.
- **Cause:** The gate's decision held for the slot, and the aggregator slept until the next.
- **Fix:** The aggregator asks again every 3 s. The gate admits the slot once it would admit all of that study's slots, if rounds were delayed for at most 20 s of the last minute.
  The ledger's client returns a shed opening to the aggregator, because its own retry would repeat the `request_id` of an aborted attempt.
- **Cost:** Up to seven more pairs of small calls for each shed slot of 30 s, and no log entry unless it is admitted. A study whose model is not cached does not ask again, because each try would read the model.
- **Tests:** `TestRoundsThatAStallHasShedUseTheRestOfTheirSlot`, `TestShedSlotIsReadmittedOnlyAfterATransientOverload`, `TestRoundThatTheLedgerShedsIsRetriedInItsSlot` and `TestShedOpeningIsReturnedToTheCaller`.

These are the percentages of rounds on time in admission's simulation, whose 150 studies need 65 MB/s of disk. Each is the mean of five seeds of eight slots. The benchmark has not been repeated.

| A shed round is admitted | Lasting overload: 32.5 MB/s | 40 | 50 | A stall of 12 s: 400 MB/s | 130 | Of 10 s: 80 |
| --- | --- | --- | --- | --- | --- | --- |
| Never, as before | 50.0 | 63.0 | 77.5 | 95.8 | 93.3 | 93.1 |
| At its first retry | 24.3 | | 64.5 | 99.9 | 99.8 | 98.1 |
| After 10 s without a delay | 47.6 | | 77.7 | 99.0 | 96.3 | 95.1 |
| Once the gate admits all of its slots | 46.7 | 61.5 | 76.8 | 99.9 | 97.5 | 96.0 |
| The same, at most at the rate of new rounds | 49.0 | 61.6 | 77.2 | 99.0 | 96.1 | 95.1 |
| The same, unpaced, after at most 30 s of delay in a minute | 50.1 | 62.1 | 77.5 | 99.9 | 97.5 | 96.0 |
| **The same, after at most 20 s** | 50.0 | 63.0 | 77.4 | 99.9 | 97.5 | 95.7 |

With 20 MB/s, some commits of trained rounds time out in the simulation, also without retries.
