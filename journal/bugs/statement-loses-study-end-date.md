# A skipped evaluation removed a study's end date from a statement

Found by a model tester. After a study's last round was a skipped evaluation, an auditor's `budget show` printed its start but never its end. The amounts were right.

**Cause.** The latest charged attempt was sought only in one page, from the previous round on. That also missed it after a restore, and in a round of over 1,000 attempts.

**Fix.** The search follows the pages, and doubles its range of rounds until it finds a charge. It takes at least one more query for each study.

**Test.** `TestLatestChargeIsFoundBeforeUnchargedRounds`.
