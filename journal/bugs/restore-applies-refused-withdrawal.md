# A restore applied a withdrawal or stop that the ledger had refused

Found by a model tester. During an outage, a hospital withdrew another's patient, an auditor withdrew one, and a researcher stopped a study that did not exist yet.
The ledger refused each repetition. A restore from a later backup applied all three.

**Cause.** A receipt precedes its call, and a refusal deleted only that of its own call.

**Fix.** The receipt of an unanswered stop or `WithdrawConsent` is renamed after the caller and the request, and a refusal of the same call deletes it. A confirmed call's
receipt never has that name. A role that may not withdraw writes none. A second model tester showed that a node without a quorum kept its copy of a failed stop. A third showed that omitting every such copy revived a study whose interrupted stop had committed.
A node now omits it only if it never proposed the stop.

**Unchanged.** A restore still applies an interrupted call that was never repeated, or whose process was killed. It may have taken effect, and a killed process leaves
the same receipt as a confirmed call.

**Open.** A node keeps the receipt of a failed withdrawal of the API or an earlier release, which is that call's only record. Another node may refuse the repetition, so a fix needs
receipts of refusals, and an order between two nodes' receipts. That was not tried.

**Tests.** `TestRejectionDeletesOnlyTheReceiptOfTheSameUnansweredCall`, `TestStopThatWasNotProposedHasNoReceipt` and `TestNodeCopiesAStopThatMayHaveCommitted`. `TestRefusalCancelsTheReceiptOfAFailedAPIWithdrawal` is expected to fail.
