# With a full disk, an agent joined every attempt and could not revoke

Found by a model tester. A study without dropouts had no round, approved rounds were used without training, and `agent revoke` had no effect.

**Cause.** A used round is written after the join. A revocation's marker followed its record.

**Fix.** The daemon tries a write in both directories before each join. The marker, which is empty, is written first.

**Test.** `TestFullDiskPreventsJoinsAndAllowsRevocation`.
