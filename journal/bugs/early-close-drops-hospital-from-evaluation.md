# The early close of a round dropped a hospital from the evaluation after it

A model tester found this regression against version 4. One agent of four was paused for 10 s in the last training round. That round closed after 4 s, and the evaluation's joining closed 3 s later,
before the agent was back. The study's only evaluation reported a loss of 1.00, where all hospitals together had 2.00.

Version 4 waited until `upload_timeout`, by which time the client had returned. The round before an evaluation now declares no send time either, and so waits as long.
That costs one full wait for each evaluation, and only after a dropout.

Test: `TestRoundBeforeAnEvaluationDeclaresNoSendTime`.
