# A reboot during `node replace` cost most groups a zone for good

- **Found by:** a model tester.
- **How it showed:** The new node of a zone was down for 15 s after its first move. The other replicas went to the other two zones, and nothing moved when it returned, not even after `node add`.
- **Cause:** A move avoids a node that has been unreachable for 10 s, and the rebalancing then ended. Only a change of the nodes started another.
- **Fix:** After each survey that every active node has answered, the catalog's leader starts a rebalancing if a move would spread some group over more zones. It keeps no state for that, so a new leader does the same.
  A ledger whose nodes have never changed is left alone, because its placement may be the operator's own.
- **Rejected:** Keeping the zones in every redirected move. A replacement would then wait for a new node that may never return, while its groups lack a replica.
- **Cost:** Those replicas are copied twice. A node that returns to no gain in zones still gets its share only at the next change of the nodes.
- **Test:** `TestZonesAreRepairedOnceTheNodeOfAnInterruptedReplacementReturns`.
