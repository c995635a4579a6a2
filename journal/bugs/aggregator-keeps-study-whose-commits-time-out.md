# An aggregator whose commits always timed out kept its study

- **Found by:** a model tester. It was a known issue, with a test that was expected to fail.
- **How it showed:** Ten minutes of attempts that ended as interrupted did not move the study. The fix has not run on a slow link.
- **Cause:** Only failures of trustees and of clients counted as a stall.
- **Fix:** So do attempts that the ledger has not answered, if they span 10 s without a release. The aggregator then takes no study for balance for 10 minutes.
  A failure counts only while the lease is confirmed, so an outage of the group moves nothing.
- **Rejected:** Moving the study after one failure, which an election can cause.
- **Cost:** If the ledger's own link is too slow for a study's sum, the study moves in vain. At first it did so after every second attempt, and each move renewed the deferral.
  The 10 s now double with each stall in one round, and only the first defers moves. An outage of the archive moved none of three studies in 120 s, before or after that change:
  it refuses openings, which are no failed attempts.
- **Tests:** `TestAggregatorWhoseCommitsTimeOutGivesItsStudyUp` and `TestRoundThatNoAggregatorCommitsMovesLessOften`.
