# After an aggregator fell silent, the retry lacked hospitals

- **Found by:** a model developer, in a benchmark that cut off the leading site, with a relay in each hospital.
- **How it showed:** Every retry lacked healthy clients. It had 16 to 30 of 32, and one later round had 10.
- **Cause:** A client asked the ledger for the lease holder only between two polls, and a poll of a silent address takes 3 s to fail. So hospitals found the successor
  up to 3 s apart, and the first of them opened a join window of 1.5 to 3 s. Without relays they happened to be in step, at 6 s after the onset.
- **Fix:** A poll that follows a failure, a relay's error or 3 s without a poll has lookups beside it, and ends when they name another holder.
- **Rejected:** Lookups beside every poll, which would connect every agent to the ledger in every round. A shorter timeout, which costs every aggregator more pings.
- **Cost:** At most five batched lookups for such a poll. They start after 0.5 s, when a poll at the start of a slot has its answer.
- **Test:** `TestSuccessorOfASilentAggregatorIsFoundDuringAPoll`, for a takeover at every 100 ms.
