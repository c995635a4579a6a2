# A repeated reservation was refused by checks that its first call had passed

Found by a model tester.

**How it showed.** A reservation by `patient_set`, repeated at another node while one of its shards was down, was `UNAVAILABLE`. One that named an unenrolled token of a
down shard was answered, and its repeat after the shard's return was `NOT_FOUND`, although the transaction held the other patients.

**Cause.** The node checked the patients' enrollment, and the key for tokens, before it looked up the key. Those checks depend on which shards answer.

**Fix.** Their refusals apply only if the transaction does not exist. An existing one has fixed its confirmed shards, and the decision group compares the request's digest.
A set's admitted patients need no second confirmation.

**Cost.** Each such refusal takes one more query, and is `UNAVAILABLE` while the key's decision group is down.

**Test.** `TestReservationBySetIsRepeatedWhileItsShardIsDown` and `TestReservationIsRepeatedAfterItsShardReturns`.
