# A clean restart stalled if another node's absence was being recorded

- **How it showed:** With one of three nodes down for about a second, a second one stopped cleanly and restarted, and a group had no leader until the first returned. Version 3 resumed.
  `TestMajorityResumesAfterCleanRestartsWhileANodeIsDown` failed once for it.
- **Cause:** Any later membership voided a stop notice, and a replica with an uncommitted one left none. An absence is a membership entry. If the stop kept it from being committed, the recovery could use neither the notice nor the absence.
  The simulation required a resumption only for a stop 5 s after the failure.
- **Fix:** A notice names the committed membership, and outlasts later ones that only change the absence of voters other than its witnesses. `replica/witness.go` has the argument.
- **Tests:** `TestReplicationResumesAfterACleanStopWhileANodeIsDown` stops the node 0.4 to 1 s after the other's crash. Before the fix, 13 of 62 seeds stalled. The scripted tests of `witness_test.go` catch two seeded defects of the new rule.
