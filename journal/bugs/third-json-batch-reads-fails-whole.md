# A large BatchReads in JSON failed whole

Found by a model tester. 14 downloads of a 4 MB model got no result at all.

**Cause.** The batch counted the binary bytes of models and attempts. JSON is longer, and metadata was not counted.

**Fix.** Before it is sent, each result is measured in the response's encoding, and one that does not fit fails as unavailable.

**Cost.** A batch in JSON is encoded twice.

**Test.** `TestOversizedBatchReadsFailsOnlyItsExcessCalls`, which also fails if `BatchReads` does not install its counter.
