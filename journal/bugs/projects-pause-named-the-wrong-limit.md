# A pause blamed a ceiling that had room

Found by a model tester. A study paused at its ceiling, the operator raised that to 0.9, and the resumed study paused again "because another
round would exceed max_allowance_share". It needed 0.45, and its project had no room for the larger grant.

**Cause.** The grant and the ceiling were combined into one limit, with one reason.

**Fix.** The reason names the grant if the ceilings alone admit the round. The test then found that a resume right after `project update` paused
once more, because the grant grew only in the next periodic pass. That call now raises the grants before it returns.

**Test.** `TestPauseNamesTheGrantIfTheCeilingHasRoom`.
