# A retried import lost its conflicts

Found by a model tester. An import overspent a patient while another shard was down, and exited with 0 after the library's retry.

**Cause.** A row was a conflict only in the application that raised the total.

**Fix.** The shard keeps the raised positions of its latest 4,096 requests. A row with prior spend is also a conflict whenever the person is
certainly overspent or unbounded, which covers a repeated command.

**Cost.** A scheduled import exits with 1 for as long as its file states prior spend for such a person.

**Test.** `TestConflictsSurviveRetriesAndRepeats`.
