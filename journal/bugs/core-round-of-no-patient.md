# A round of no patient was committed

Found by a model tester. The only client with patients had dropped out.

**Cause.** Clients without patients counted toward the three hospitals of a round.

**Fix.** Three hospitals [must have an assigned patient](secrecy-sum-of-one-client-released.md), at the reservation and among the survivors.

**Test.** `TestClientsWithoutPatientsDoNotCountAsHospitals`.
