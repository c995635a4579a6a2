# An upload could start after `agent revoke` had returned

Found by a model tester. A hospital was a charged survivor of attempts whose upload began up to 250 ms after the revocation.

**Cause.** After training, only a poll read the approval.

**Fix.** The daemon reads it immediately before each request that sends the vector.

**Test.** `TestGuardPreventsUpload` and `testRevocation`.
