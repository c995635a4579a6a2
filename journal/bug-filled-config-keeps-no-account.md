# A `Config` that a program fills in keeps no account by default

Found by a model that [reviewed the manual's caveats](caveats.md). Only the ledger then enforces the allowance.

**Cause.** Only `LoadConfig` sets `AccountDirectory`.

**Open.** No fix was tried. An empty value is documented as no account, so a refusal would stop correct programs. So would a default in the user's home,
on a read-only file system. In a container, that default would lose the spend at each restart without an error.

**Test.** `TestAgentKeepsAnAccountByDefault` is expected to fail.
