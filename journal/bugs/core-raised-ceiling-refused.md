# A node that missed a raised ceiling refused a valid reservation

Found by a model tester. The error was `INVALID_ARGUMENT`, which no client retries.

**Cause.** The node refused from its cache, before any command reached the decision group that would have rejected its policies.

**Fix.** Before that refusal, it reads the group's policies and computes again.

**Test.** `TestRaisedCeilingAppliesAtANodeThatMissedIt`.
