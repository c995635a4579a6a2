# An interrupted merge left both tokens admitted

Found by two model testers. Of 120 cancelled calls, 34 had recorded the merge and still admitted the duplicate. Its later spend could then
exhaust the person, because a recorded merge is never refused for its direction.

**Cause.** The catalog recorded the merge first, the suspensions ran under the caller's context, and nothing resumed them.

**Fix.** A call continues after its caller has left. The catalog also lists a merge until its suspensions are confirmed, and its leader
repeats them each second. Suspending first was rejected: a merge that the catalog then refuses would need a safe way to undo it.

**Cost.** One more commit in the catalog for each merge, and one read a second. If the node fails between the steps, the tokens are admitted
until the leader's next check.

**Test.** `TestRecordedMergeDeniesItsTokensAfterAnyInterruption`.
