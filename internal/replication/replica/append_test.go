package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

func TestRepeatedProbeHasNoEntries(t *testing.T) {
	const followerID = 2
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3)
	group.respond(nil, 2, 3)
	deliverFromFollower := func(messageType raftpb.MessageType) []*wire.Message {
		return group.deliver(followerID, &raftpb.Message{Type: messageType.Enum(), Term: new(group.hardState.Term), Index: new(uint64(1))})
	}
	deliverFromFollower(raftpb.MsgTimeoutNow)

	for stepIndex, step := range []struct {
		responseType       raftpb.MessageType
		expectedEntryCount int
	}{
		{raftpb.MsgVoteResp, 1},
		{raftpb.MsgHeartbeatResp, 0},
		{raftpb.MsgHeartbeatResp, 0},
		// The follower acknowledges only an empty probe, so it gets the entry again.
		{raftpb.MsgAppResp, 1},
	} {
		var entryCounts []int
		for _, message := range deliverFromFollower(step.responseType) {
			if body, isRaft := message.Body.(*raftpb.Message); isRaft && body.GetType() == raftpb.MsgApp && message.To == followerID {
				entryCounts = append(entryCounts, len(body.GetEntries()))
			}
		}
		if len(entryCounts) != 1 || entryCounts[0] != step.expectedEntryCount {
			t.Errorf("step %d: appends have %v entries, expected one append with %d", stepIndex, entryCounts, step.expectedEntryCount)
		}
	}
}
