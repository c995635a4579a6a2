# `audit verify --live` refused a new export

Found by a model tester. On a ledger that began at version 1, a hospital's copy failed if one decision group had been idle since.

**Cause.** That group's last record is restricted, and the command failed for every such copy, also one that contains no record of the
group.

**Fix.** Such a copy has nothing that could be erased. The live group must be as long, and have the same hash where it states one.

**Test.** `TestLogVerifiesAcrossTheSaltKey`.
