# A spend that was moved before a merge counted twice, unlisted

- **Found by:** a model tester.
- **How it showed:** A hospital stated 4 for a token, and then for the token that replaced it. After their merge the total was 8, and the review listed nobody.
- **Cause:** Only an import into a merged token marked its entry as a possible repetition.
- **Fix:** From version 5, a merge marks the kept token's entry if its hospital also has one for a duplicate. A repeated merge absorbs nothing, and so leaves a correction alone.
- **Cost:** The review also lists a person for whom one hospital has two separate spends. Earlier merges stay unlisted.
- **Test:** `TestSpendThatWasMovedBeforeAMergeIsListed`.
