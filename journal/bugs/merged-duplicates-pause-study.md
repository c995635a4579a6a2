# Merges paused a study whose patients had allowance

A model tester merged 14 of a running study's 100 tokens, whose persons had spent under 1% of their allowance. The study paused as "10% to 15% denied".

**Cause.** A running agent goes on naming a token that has become a duplicate. The shard denies it, rightly, because its balance is withheld, and counted that as an exhausted patient.

**Fix.** From version 5, `Reserve` leaves duplicates out of its counts, as it does withdrawn patients. The person takes part, or counts as denied, through the kept token.

**Limit.** A duplicate that an agent's own account already found exhausted before the merge still counts, until the agent looks the token up again.

Test: `TestDuplicateCountsAsExhaustedOnlyBeforeFifthVersion`.
