# A repeated restore did not notice that the original nodes ran

Found by a model tester, as a regression of [the fix for a second restore](second-restore-awaits-left-out-node.md). The original nodes returned after a
restore had been applied at new addresses. A second `restore prepare` succeeded, and two ledgers then charged one patient.

**Cause.** `prepare` replaced the source's nodes by the first restore's before it probed them.

**Fix.** It also probes the nodes that each restore since the last backup has replaced, one cluster at a time, because the number of paused nodes that is
harmless depends on the cluster's size.

**Test.** `TestRepeatedPrepareProbesTheOriginalNodes`.

Two more cases let `prepare` succeed beside a running ledger: the restored ledger had been backed up, or the nodes' addresses had changed only in their own
configuration files, and so not in the catalog.

**Fix.** A backup records the addresses that it dialed. `prepare` probes those, and the nodes that any applied restore replaced or started. Only an
authenticated node counts there, since another service may have taken a former address. That costs up to 3 s. A second model tester showed that it
must also follow a prepared restore back to its backup.

**Tests.** `TestPrepareProbesTheOriginalNodesAfterANewerBackup` and `TestPrepareProbesAnAddressThatOnlyTheNodesConfigure`.

**Still open.** A probe misses a node that is down or cut off, one whose address changed only in its file after the backup, and the first cluster once `--keep`
has deleted the restore that replaced it. If such a majority runs unrevoked, two ledgers charge one patient: `TestReplacedMajorityChargesNobody` is
expected to fail. No probe can fix that. A majority that gets no message from the restored ledger or its callers has the same inputs as one that was never
replaced, which must serve. So step 1 of a restore revokes those nodes at the callers.
