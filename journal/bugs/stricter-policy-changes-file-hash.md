# A stricter policy changed the hash of an existing study's file

Found by a model tester. A repeated `study create` of a file with `allowance_share` was refused as a different specification.

**Cause.** Each command derived the noise multiplier from the present policies.

**Fix.** If the study exists, and the file gives its hash under the policies before some newer one, the commands use those. Any other file uses all policies.
With more than one policy, reading such a file therefore also needs the study's decision group.

**Test.** `statistics.txtar`.
