# An agent kept the specification of a study that a restore had lost

Found by a model tester. The original report was not kept; this entry follows the fix.

**Cause.** The agent cached each study by name for good, and a restored ledger can have another study of that name.

**Fix.** If the cached hash is not the approved one, `OpenStudy` reads the study again. Ended studies leave the cache.

**Test.** `TestReplacedStudyOpensWithItsNewHash` and `TestEndedStudyIsNotCached`.
