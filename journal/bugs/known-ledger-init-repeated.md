# `ledger init` on emptied voters granted spent allowance again

Found by a model tester. After all voters of a shard, or all nodes, were emptied and initialized again, a patient was charged 1.81 allowances, a
withdrawal was forgotten, and a surviving node applied one patient's charge to another.

**Cause.** `ledger init` asked no peer and left nothing outside the data directory, and an initialized group looked like a new one.

**Fix.** Three independent checks. The command leaves a marker beside the configuration, and refuses if it is there. It refuses if a peer has started.
And its directory gets a nonce, and serves only if the first nodes saw that nonce before the ledger started, which covers peers that were down
during the command. The nonces also give the ledger an ID, so a node that survives from another ledger is refused.

A random ID in each group's log was the alternative. It needs a command in every state machine, a check in every call, and a phase of the
catalog in which groups may still lack it. The nonce needs no log.

**Cost.** A new or restored ledger waits for all of its first nodes; each group already waited for all of its voters. `ledger init` needs to write
to the configuration's directory. If every data directory and every marker is lost, nothing is left that could tell.

**Tests.** `TestInitRefusesEmptiedNode`, `TestInitOnAMajorityOfLostDisksGrantsNoAllowance`, `TestNodesOfTwoLedgersRefuseEachOther` and
`TestLedgerOfEarlierReleaseAcquiresID`.
