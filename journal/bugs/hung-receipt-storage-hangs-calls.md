# A node's calls hung with its receipt storage

Found by a model tester, with a FIFO in place of `.created`. The API's withdrawals and enrollments had no answer after 40 s, and kept their admission.

**Cause.** Only the copy of a withdrawal's receipt had a timeout.

**Fix.** A node waits at most 10 s for any other receipt, with at most 256 writes in progress. The result is that of a failed write.

`status` showed nothing, or an overload of the CPU, because no node reported this storage. It now also names each node with a write that has been in progress for over 1 s.

**Tests.** `TestWriteReceiptReturnsWhileTheStorageHangs` and `TestStatusWarnsWhileAReceiptWriteIsStalled`.
