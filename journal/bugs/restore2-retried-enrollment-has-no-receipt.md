# A retried API enrollment had no receipt

Found by a model tester. After a node's crash and a later restore, indexes named other patients, and a patient got a larger allowance.

**Cause.** A node wrote no receipt for a call that enrolled nobody, assuming that an earlier call had one.

**Fix.** It writes one for every enrollment that it does not reject.

**Cost.** A repeated import through the API takes 30 bytes for each row again.

**Test.** `TestNodeKeepsReceiptOfARetriedEnrollment`.
