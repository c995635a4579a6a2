# With two studies, an agent left out patients whom the round then charged

Found by a model tester. Near the end of their allowance, 400 patients were charged for a sum that had none of them.

**Cause.** Another study's upload, made during the join, still held its worst case in the account, although the ledger had committed less.

**Fix.** The account asks the ledger about such uploads before it leaves an admitted patient out. That precedes the sample.

**Cost.** Up to 1 s of such a round's window. A patient is still left out if the other round is not released by then.

**Test.** `TestHoldSettlesUploadsThatBlockAdmittedPatients`.
