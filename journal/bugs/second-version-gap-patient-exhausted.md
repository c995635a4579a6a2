# A patient of a version 2 gap is exhausted by an import at a higher order

Found by a model tester. After a backup of version 2, north enrolled a patient with a prior spend of 0.1, and 4.81 remained. After the restore, south repeated its
import first, under a policy of a higher order, and nothing remained.

**Cause.** Version 2 wrote a receipt only for prior spend, so the patient takes the policy of the next import. A value does not bound the spend at a higher order.

**Not fixed.** The restore could enroll the patient under the receipt's policy, but that understates spend. A second patient, whom south had enrolled first, got the same
value in the same call, and was exhausted in the lost ledger. The two have identical receipts, and access records have neither tokens nor policies. So the restore gives
both one result: on real processes, both had 0 if south imported first, and both 4.81 if north did.

The allowance under the new policy returns once north states its value under that policy. Repeating the imports in their original order restores both patients.

**Test.** `TestRestoreOfSecondVersionKeepsThePolicyOfAGapPatient` is expected to fail.
