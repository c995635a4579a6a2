# A restore doubled a prior spend that was restated after a merge of the gap

Found by a model tester. A hospital stated 3 for a duplicate, and after the merge 3 for the kept token. The restored ledger had 6, and the person was exhausted.

**Cause.** The restore replayed every value before the gap's merges, which is the worse order.

**Fix.** The response to an enrollment, and so its receipt, has the number of duplicates that the person had when the value was first stated. If that is the restored
person's number, the value is replayed after the merge, as the total. The receipts' times are not used: a fast clock at a hospital would understate spend.

A second model tester showed that the receipt of a version 2 caller, which has no count, still doubled the value. A receipt without a response now takes the count of an
answered one with the same value, such as the node's.

**What remains.** The worse order still applies to a value for which no call got a response, and to a value between two merges of one person in the gap. The count then does not
say which tokens the value covered. Only the clocks of the merges' receipts order them, and a wrong order would hide another token's value.
The present order only overstates spend.

**Failed attempt.** A merge's receipt got the response's `token_count`. A value for n tokens then covered those that receipts with a count of at most n connect, if they
were the restored person's first n. That corrected the expected failure, but restored 30 of a true 60 in `TestRehearsalsMergeHidesNoPriorSpend`, where a rehearsal's receipt
has the same count as a merge that only the access log has. A count identifies tokens only within one ledger, so the attempt was reverted. The enrollment's response would have to
name the tokens. That changes the API, is untried, and would not cover an unanswered call.

**Second attempt.** A prototype used the counts only if every receipt of the person had one, and the access log showed no merge without a receipt. It passed both of those tests and
`TestRestoredLedgerNeverExceedsLostLedger`. With a fourth token and no access log, which is optional, the rehearsal's case again gave 30 of a true 60, so it was dropped.

**Cost.** An enrollment with such a value has one more byte of response for each token.

**Tests.** `TestRestoreKeepsTheOrderOfPriorSpendAndAMerge` and `TestAnsweredReceiptOrdersAnEqualValueWithoutAResponse`.
`TestRestoreKeepsATotalStatedBetweenTwoMerges` is expected to fail.
