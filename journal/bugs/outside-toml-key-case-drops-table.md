# A TOML key in another letter case replaced the real key

Found by a model tester. `[[machines]]` and then `[[Machines]]` gave a deployment without the first machines.

**Cause.** go-toml matches struct fields without regard to case, and detects duplicates with regard to it.

**Fix.** `DecodeTOML` refuses two keys of one table that differ only in case.

**Cost.** Each file is parsed twice.

**Test.** `TestDecodeTOMLRefusesKeysThatDifferOnlyInLetterCase`.
