# A `Config` that a program filled in kept no account by default

Found by a model that [reviewed the manual's caveats](../caveats.md). Only the ledger then enforced the allowance.

**Cause.** Only `LoadConfig` set `AccountDirectory`, and only from the table `[agent]`.

**Fix.** A client's default is `pomona/account` in the user's configuration directory, beside the default receipts. `DiscardAccount` keeps none, for
synthetic patients.

**Cost.** `NewAgent` fails if that directory cannot be written, and a `Ledger` then records no tokens. A container must keep it on a volume, as it must the receipts.

**Test.** `TestAgentKeepsAnAccountByDefault`.
