# A log that nobody read stalled every study of an aggregator

Found by a model tester.

- **How it showed:** No round was released for 75 s, while the lease was renewed.
- **Cause:** Every process wrote its log on the goroutine of the work.
- **Fix:** A record waits at most 1 s for the log. Further ones are queued, and then dropped and counted.
- **Cost:** A goroutine handoff for each record.
- **Test:** `TestBlockedLogDelaysOnlyOneRecord`.
