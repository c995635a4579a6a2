# Two agents of a hospital had separate accounts by default

Found by a model tester. With a ledger that was rolled back, they spent 1.92 allowances.

**Cause.** The default account was in the directory of each agent.

**Fix.** `agent init` writes one `account_directory`, beside the configuration of the hospital.

**Cost.** Existing agents keep their accounts, so a new one shares with them only through `--account-dir`.

**Test.** `agent.txtar`.
