# A location that began to hang delayed every object of a history query

- **Found by:** a model tester, who paused the S3 server of an idle cluster and read a patient's access log.
- **How it showed:** The command had printed nothing after 25 s, although the nodes had marked the location as failed after 5 s. The next command took under a second.
- **Cause:** A query took the order of the locations once, at its start, and then waited 1 s for the failed one at each object.
- **Fix:** Each read takes the current order. The same command took 6 s, of which 5 s detect the hang.
- **Test:** `TestQueryAvoidsALocationThatFailsWhileItRuns`.
