# A Go program without a configuration file accepted a second ledger after a restart

Found by a model that compared the list of durable formats with the code, and shown by a unit test.

**Cause.** Only the loader of configuration files stored [the ledger's identity](new-configuration-creates-second-ledger.md). A program that used
`ParseDeployment` kept it in memory, so after a restart a second ledger, or a majority that a restore had replaced, would charge its patients.

**Fix.** The deployment's first `Agent` or `Ledger` stores it beside the program's stored manifest. A program with `DiscardReceipts` or `DiscardAccount` and no
directory has synthetic patients, and stores none.

**Cost.** One file. After a rehearsed restore, delete it as for any caller.

**Test.** `TestFilledConfigKeepsItsLedgerPinAfterARestart`.
