# A stalled S3 response hung `backup create`

Found by a model tester. One run printed nothing for 18 minutes.

**Cause.** The library limits only the wait for a header.

**Fix.** A connection fails after 60 s without a byte, and a read whose body stalls or is cut is tried five times.

**Cost.** A request without a response is tried five times instead of ten.

**Test.** `TestIncompleteResponsesAreRetried`.
