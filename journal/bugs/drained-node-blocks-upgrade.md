# A drained node that was switched off stopped an upgrade unnoticed

- **Found by:** a model tester.
- **How it showed:** `status --wait` succeeded after each ledger node's upgrade, but the cluster version stayed. The upgraded aggregators then took no lease, and no round ran.
- **Cause:** The version awaited every node that was not removed, and `status` reported only a version that was too old to serve. The ledger drains a dead node by itself, so this needed no command.
- **Fix:** A drained node that is down and has no replica is not awaited. If it returns with the old binary, it is refused like a standby, and `node add` checks its version.
  When every reachable node is upgraded and the version has not risen, `status` names the awaited nodes, and `--wait` fails. It also lists a refused ledger node that is not in the placement.
- **Cost:** None.
- **Tests:** `TestClusterVersionAwaitsNoDrainedNodeThatIsDown`, `TestUpgradeThatAwaitsANodeNamesIt`, `TestCallersOfOtherVersionsWorkOrAreRefused`.
