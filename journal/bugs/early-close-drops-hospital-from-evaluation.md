# The early close of a round dropped a hospital from the evaluation after it

A model tester found this regression against version 4. One agent of four was paused for 10 s in the last training round. That round closed after 4 s, and the evaluation's joining closed 3 s later,
before the agent was back. The study's only evaluation reported a loss of 1.00, where all hospitals together had 2.00.

Version 4 waited until `upload_timeout`, by which time the client had returned. The aggregator now opens an evaluation only after the upload deadline of the last round that closed early.
That costs at most one such wait for each evaluation, and only after a dropout.

**The first fix failed.** The agent declared no send time in the round before an evaluation. A second model tester paused it for 15 s one round earlier, with the same result: the next round does not wait for a client that has not joined.

**The second fix was incomplete.** The deadline was in the aggregator's memory. A third model tester stopped the aggregator after the last training round, and the next one opened the evaluation at once.
An aggregator that takes a study over now assumes that a round closed early just before, and opens no evaluation for one `upload_timeout`. It does not wait if the round before the evaluation had
all `client_count` clients, if the evaluation has already had an attempt, or if `upload_timeout` is within the `period`, because that deadline has passed by the next slot.

- **Cost:** In any other study, a move can delay one evaluation by up to `upload_timeout`, 18 s by default.
- **Rejected:** Storing the deadline in the ledger, which changes a command, and deriving it from the attempt's open time, which compares two machines' clocks.

Tests: `TestEvaluationAwaitsTheDeadlineOfARoundThatClosedEarly`, `TestEvaluationAwaitsTheDeadlineOfARoundThatClosedEarlyAtAnotherAggregator`, `TestTakeoverDelaysAnEvaluationOnlyIfAClientMayHaveBeenOmitted`.
