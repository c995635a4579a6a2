package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Node 2 answers heartbeats and acknowledges nothing. Node 3 has the whole log, and then answers nothing.
func TestLeaderTimesStalledAndSilentVoters(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	group.Propose(nil, func(Outcome) {})
	group.runTasks()
	group.acknowledgeLog(3)
	answerHeartbeat := func() { group.deliver(2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(2))}) }
	group.runTicks(10*ticksPerSecond, answerHeartbeat)
	if delays := group.GetStatus().AcknowledgementDelays; delays[1] >= time.Second || min(delays[2], delays[3]) < 9*time.Second {
		t.Errorf("delays are %v, expected under 1s for node 1 and at least 9s for the others", delays)
	}
	group.acknowledgeLog(2)
	group.runTicks(ticksPerSecond, answerHeartbeat)
	if delays := group.GetStatus().AcknowledgementDelays; delays[2] >= time.Second {
		t.Errorf("delays are %v, expected under 1s for node 2 after its acknowledgement", delays)
	}
}

// Node 2 acknowledges each entry only after 5 s, by when the log has grown.
func TestLaggingVoterHasADelayJustAfterItsAcknowledgement(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	keepUp := func() {
		group.deliver(2, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(2))})
		group.Propose(nil, func(Outcome) {})
		group.acknowledgeLog(3)
	}
	group.runTicks(5*ticksPerSecond, keepUp)
	group.acknowledgeLog(2)
	group.runTicks(ticksPerSecond, keepUp)
	if delays := group.GetStatus().AcknowledgementDelays; delays[2] < 4*time.Second || delays[3] > time.Second {
		t.Errorf("delays are %v, expected at least 4s for node 2 and at most 1s for node 3", delays)
	}
}
