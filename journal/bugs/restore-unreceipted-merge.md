# A restore undid an interrupted merge

Found by a model tester. A withdrawn person was admitted, and a duplicate had its own allowance again.

**Cause.** A merge is final from its first step, but its receipt followed the last, and the restore ignored the access log's merges.

**Fix.** The receipt of an enrollment, withdrawal, merge or stop is written before the call, and deleted only if the ledger rejects it. The
access log's merges are replayed, and one whose tokens are unknown is refused.

**Cost.** A restore applies a call that never reached the ledger. The log does not show which token was kept, so without a receipt the
restore may keep the other.

**Test.** `TestRestoredLedgerNeverExceedsLostLedger`, `TestReceiptRemainsUnlessTheCallIsRejected` and `TestRestoreUsesOrRefusesLoggedCalls`.
