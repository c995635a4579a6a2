# A standby kept an aggregator from its lease

Found by a model tester. The original report was not kept; this entry follows the fix. An aggregator that called the ledger through a node
that was started but not yet added could wait 40 s for a lease.

**Cause.** That of [the standby's false status](storage-standby-false-status.md). Leaders had no address for the result of a standby's datagram,
and calls with short timeouts never reached the fallback to RPC.

**Fix.** Since 83d075c, a node outside its placement uses RPC, and a silence continues across calls.

**Tests.** `TestStandbyReportsLeadersAtItsFirstCall` and `TestSilenceIsDetectedAcrossCallsWithShorterTimeouts`. Neither runs an aggregator.
