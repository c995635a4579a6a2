# One absent client ended every other hospital's program

Found by a model tester. At a sampling rate of 1, healthy programs exited after five attempts in which joining lasted until `join_timeout`.

**Cause.** Every late attempt counted as the trainer's dropout, also one that began with less time than the trainer had declared.

**Fix.** Lateness is not counted if the window was shorter than the declared time. Without a declared time, it is not counted if the window was
as short as after a full `join_timeout`.

**Cost.** A trainer that declares no time and is always late gets no error while a client is absent. Its patients are not charged.

**Test.** `TestLatenessInShortWindowIsNoDropout`.
