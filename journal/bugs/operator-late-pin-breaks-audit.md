# Pinning an expired draft broke the audit log

Found by a model tester. A draft that was pinned after 9 days made the true log fail verification for good.

**Cause.** Verification assumes that a manifest takes effect within 8 days of its drafting, and only `publish` checked the age.

**Fix.** `sign` refuses an expired draft, and so does `pin` without `--in-force`. A first pin needs no flag, because its `--digest` comes
from the hospitals that already use the manifest.

**Cost.** A party that catches up from a file after a week needs the flag.

**Test.** `TestPinRefusesAnExpiredDraftUnlessItIsInForce` and `identity.txtar`.
