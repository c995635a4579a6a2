# A snapshot on a slow link keeps restarting

Found by a model tester. At 60 kB/s, a node with an empty disk had not recovered a model of 2 MB after 158 s and 12.7 MB. It recovered once the link was faster.

**Cause.** A chunk has at least one whole value, and its timeout grows only to 24 s. The receiver asks three times within it, and each answer is another copy, which
delays the next chunk.

**Failed attempt.** With timeouts of up to 192 s, and a source that waits 66 s, the result was the same: the copies from the earlier, short timeouts filled the link.
It would also delay the replacement of a dead source, so it was dropped. A fix needs chunks that split a value, which changes the protocol, or a source that
knows whether its copy is still queued. Neither was tried.

**Test.** `TestTransferWaitsForALargeValueOnASlowLink` is the expected failure.
