# A relay's slow prefetch kept its clients from the aggregator

Found by a model tester.

- **How it showed:** With a slow route for only the relay, its clients missed rounds that they could have made directly.
- **Cause:** An attempt's download joins the client's prefetch, and a request that preceded the announcement had no timeout at the relay.
- **Fix:** Once the download is too slow for an attempt, the relay fails the prefetches and that attempt's further requests.
- **Cost:** None.
- **Test:** `TestSlowPrefetchEndsInTimeForADirectDownload`.
