package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// newDeferringLeader returns a leader whose prompt follower is node 3.
func newDeferringLeader(t *testing.T) *scriptedGroup {
	group, runTicks := newScriptedLeader(t)
	group.SetLeaderRankings([]uint64{1, 3, 2})
	runTicks(1, 0, 0, 0)
	group.tickPromptFollowers()
	group.sent = nil
	return group
}

// listSent returns the Raft messages of a type that were sent to nodeID.
func (group *scriptedGroup) listSent(nodeID uint64, messageType raftpb.MessageType) (messages []*raftpb.Message) {
	for _, message := range group.sent {
		if body, isRaft := message.Body.(*raftpb.Message); isRaft && body.GetType() == messageType && message.To == nodeID {
			messages = append(messages, body)
		}
	}
	return messages
}

func (group *scriptedGroup) checkAppends(nodeID uint64, expectedEntryCounts ...int) {
	group.t.Helper()
	var entryCounts []int
	for _, message := range group.listSent(nodeID, raftpb.MsgApp) {
		entryCounts = append(entryCounts, len(message.Entries))
	}
	if !slices.Equal(entryCounts, expectedEntryCounts) {
		group.t.Errorf("the appends to node %d have %v entries, expected %v", nodeID, entryCounts, expectedEntryCounts)
	}
}

func (group *scriptedGroup) proposeEntries(commandSizes ...int) {
	for _, size := range commandSizes {
		group.Propose(make([]byte, size), func(Outcome) {})
		group.runTasks()
	}
}

func TestFollowerOutsideTheQuorumGetsOneAppendEachTick(t *testing.T) {
	group := newDeferringLeader(t)
	group.proposeEntries(1, 1, 1)
	group.checkAppends(3, 1, 1, 1)
	group.checkAppends(2)
	group.Tick()
	group.checkAppends(2, 3)
}

func TestLargeAppendIsNotDeferredAndStaysInOrder(t *testing.T) {
	group := newDeferringLeader(t)
	group.proposeEntries(1, 1, minBulkBytes, 1)
	group.checkAppends(2, 2, 1, 1)
}

func TestSlowerFollowerIsNotPrompt(t *testing.T) {
	group := newDeferringLeader(t)
	group.getPeer(3).latency = 40 * time.Millisecond
	group.tickPromptFollowers()
	group.proposeEntries(1)
	group.checkAppends(2, 1)
	group.checkAppends(3)
}

func TestLateFollowerIsHedged(t *testing.T) {
	group := newDeferringLeader(t)
	group.RequestRead(func(error) {})
	group.proposeEntries(1)
	for expectedCount := range 2 {
		if !group.CanHedge() {
			t.Fatal("CanHedge is false while only the prompt follower has the requests")
		}
		group.HedgeRequests()
		appendCount, heartbeatCount := len(group.listSent(2, raftpb.MsgApp)), len(group.listSent(2, raftpb.MsgHeartbeat))
		if appendCount != expectedCount || heartbeatCount != expectedCount {
			t.Errorf("node 2 has %d appends and %d heartbeats, expected %d of each", appendCount, heartbeatCount, expectedCount)
		}
	}
	if group.CanHedge() {
		t.Error("CanHedge is true although all followers have the requests")
	}
}

func TestReadNeedsAConfirmationOfItsOwnBatchAndTerm(t *testing.T) {
	group := newDeferringLeader(t)
	confirm := func(term, readID uint64) {
		group.deliver(3, &raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(term), Context: binary.BigEndian.AppendUint64(nil, readID),
		})
	}
	for readID := uint64(1); readID <= 2; readID++ {
		isDone := false
		group.RequestRead(func(err error) { isDone = err == nil })
		group.runTasks()
		confirm(group.hardState.Term, readID-1)
		if confirm(group.hardState.Term-1, readID); isDone {
			t.Fatalf("read %d finished with the confirmation of an earlier batch or term", readID)
		}
		if confirm(group.hardState.Term, readID); !isDone {
			t.Fatalf("read %d has not finished, although a majority has confirmed it", readID)
		}
	}
}
