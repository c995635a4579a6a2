# After failed evaluation rounds, the next roster showed one late round

Found by a model tester. After two failed evaluation rounds, a client that was late in one training round was absent from the next roster.

**Cause.** The agent waited for a late call if the trainer's or the evaluator's failure score was high. Earlier rounds could keep a score
high, and the join then depended only on whether the call was running, which has no noise.

**Fix.** A late call has its own score, from the noised counts of the charged rounds that it has outlasted.

**Cost.** A stall after earlier failures is charged for as many rounds as any other.

**Test.** `TestEarlierFailuresDoNotRevealLateCall`.
