package replica

import "testing"

// This test shows an open bug, and is expected to fail: a leader does not know the throughput between its followers.
func TestLeaderWithALowThroughputHandsOver(t *testing.T) {
	group, runTicks := newScriptedLeader(t)
	group.Propose(nil, func(Outcome) {})
	if runTicks(60*ticksPerSecond, 0, 0, 0); group.counters.SlowHandovers > 0 {
		t.Fatal("the leader handed over: if the bug is fixed, make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: a leader whose commit takes 60 s keeps its group")
}
