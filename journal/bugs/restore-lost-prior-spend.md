# A restore understated the prior spend of a patient of the gap

Found by a model tester. One hospital's new 1.8 was taken for a part of another's 3, and an unbounded spend became bounded.

**Cause.** The restore reduced a lost patient's declarations to one total, without hospital or order.

**Fix.** Each declaration passes through the function that applies a live import.

**Test.** `TestRestoredLedgerNeverExceedsLostLedger`.
