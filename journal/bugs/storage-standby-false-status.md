# Calls through a standby got no result

Found by a model tester. A started node that was not yet added reported that no group had a leader, and an aggregator that chose it could wait 40 s for a lease.

**Cause.** A small call travels as a datagram, whose result the leader sends on its own connection, and it has no address for a standby. The fallback to RPC
needed 2 s of silence within one call, and a canceled call counted as an answer, so callers with shorter timeouts never reached it.

**Fix.** A node outside its placement uses RPC. Only a received datagram ends a silence, which now continues across calls. It costs nothing on a member.

**Tests.** `TestStandbyReportsLeadersAtItsFirstCall` and `TestSilenceIsDetectedAcrossCallsWithShorterTimeouts`.
