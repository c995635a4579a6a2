# A restore raised a ceiling that a failed call had lowered

Found by a model tester. With a decision group down, `policy update` failed after the catalog had changed.

**Cause.** Only a successful update had a receipt.

**Fix.** The caller writes one before the call, and a node after a failed API call. A restore applies the ceiling if it is the lower one.

**Cost.** A later raise must be repeated after the restore, as every raise must.

**Test.** `TestRestoreKeepsTheCeilingOfAnUnansweredUpdate`.
