# The early close of a round dropped a hospital from the evaluation after it

A model tester found this regression against version 4. One agent of four was paused for 10 s in the last training round. That round closed after 4 s, and the evaluation's joining closed 3 s later,
before the agent was back. The study's only evaluation reported a loss of 1.00, where all hospitals together had 2.00.

Version 4 waited until `upload_timeout`, by which time the client had returned. The aggregator now opens an evaluation only after the upload deadline of the last round that closed early.
That costs at most one such wait for each evaluation, and only after a dropout. An aggregator that takes the study over meanwhile does not know that deadline.

**The first fix failed.** The agent declared no send time in the round before an evaluation. A second model tester paused it for 15 s one round earlier, with the same result: the next round does not wait for a client that has not joined.

Test: `TestEvaluationAwaitsTheDeadlineOfARoundThatClosedEarly`.
