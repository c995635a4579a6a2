# An answered reservation could not commit

Found by a model tester.

**How it showed.** A node answered a reservation and was killed within 0.2 s, together with a shard's majority. The commit was unavailable until the transaction expired.

**Cause.** A small reservation was answered from a presumption, whose confirmation was only in the coordinator's memory ([design](../two-commit-transactions.md)).

**Fix.** That path is deleted from the coordinator: the admitted set is durable before the answer. A transaction takes four commits in sequence instead of two. The state machines keep the commands for stored logs and the rolling upgrade, and the simulation still sends them, as a coordinator of version 2 would.

**Test.** `TestAnsweredReservationCommitsWithoutItsCoordinatorAndShards`, and the seeded defect `answer_before_admission`.
