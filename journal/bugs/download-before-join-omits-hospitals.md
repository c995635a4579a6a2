# A client that ran the stages itself missed the roster while it downloaded

- **Found by:** a model developer, in the [three-site benchmark](../full-size-runs.md#three-sites-after).
- **How it showed:** Six first rounds opened within 1.4 s on one aggregator, and were charged with 13 to 51 of 64 clients.
- **Cause:** `Attempt.Join` started the training time, so its documentation said to call `FetchModel` first, as the benchmark did. A first round has no prefetched model, and its
  downloads took longer than `join_timeout`. `Run`, and with it the agent and Python, already overlapped the two.
- **Fix:** `Join` downloads the model meanwhile, and starts the training time after both. `Run` uses the same function, and the benchmark's clients call only `Join`.
- **Rejected:** Keeping joining open during downloads, with which one slow link would shorten every hospital's training. Changing only the benchmark, which leaves programs no right order of the two calls.
- **Cost:** A program that joins and never reads the model now downloads it. One that still calls `FetchModel` first is as exposed as before. The benchmark's breakdown counts the download toward the admission.
- **Test:** `TestJoinPrecedesASlowDownloadAndTrainingFollowsIt`.

Six studies of 1M parameters started together on real processes. Five of their eight hospitals shared one queue of 18 MB/s from the aggregator, which needs 6.7 s for their models. Each row is one run.

| Client | Survivors of each study | Attempts |
| --- | --- | --- |
| `Run`, also at 8 MB/s | 8 | 1 |
| `FetchModel`, then `Join` | **3** | 1 |
| `Join`, then `FetchModel`, before the fix | 8 | 2, because the download used up the training time |
| The same, after it | 8 | 1 |

The three-site benchmark has not been repeated.
