# A shared account let one patient into one sum several times

Found by a model tester. A mock operator admitted the same patients at three agents with one strict account. The loss was 9 costs, and the account counted 3.

**Cause.** The account added the costs of uploads, although k updates in one sum cost k² times as much as one.

**Fix.** From the start of a join, an agent notes each upload to that attempt that reaches the file, and leaves out its patients. Earlier uploads
cannot be in the same sum, because the roster has the new nonce. An agent reads the rest of a file that compaction has replaced, and drops out
if the generation in the snapshot shows that it has missed a whole file.

**Cost.** An agent misses one attempt if an agent of an earlier release compacts their shared account during the join.

**Test.** `TestPatientIsInOneUploadOfAnAttempt`.
