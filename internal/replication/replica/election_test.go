package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// startGroupWithRemoval returns a replica of voters 1 to 4 that has lost contact with
// the leader of term. Its last entry, at index 2 and of entryTerm, removes node 4.
func startGroupWithRemoval(t *testing.T, term, entryTerm, commitIndex uint64) *scriptedGroup {
	group := startScriptedGroup(t, map[uint32][]uint64{0: {1, 2, 3, 4}}, nil)
	group.respond(nil, 2, 3, 4, 2, 3, 4)
	group.checkRecovered(true)
	change, err := proto.Marshal(&raftpb.ConfChange{
		Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(4)),
		Context: wire.AppendMembership(nil, wire.Membership{Index: 2, Voters: []uint64{1, 2, 3}, RemovedVoter: 4}),
	})
	if err != nil {
		t.Fatal(err)
	}
	group.deliver(2, makeAppend(term, commitIndex,
		&raftpb.Entry{Index: new(uint64(2)), Term: new(entryTerm), Type: raftpb.EntryConfChange.Enum(), Data: change}))
	for range 2 * electionTicks {
		group.Tick()
		group.runTasks()
	}
	return group
}

func makeAppend(term, commitIndex uint64, entries ...*raftpb.Entry) *raftpb.Message {
	return &raftpb.Message{
		Type:    raftpb.MsgApp.Enum(),
		Term:    new(term),
		Index:   new(uint64(1)),
		LogTerm: new(uint64(1)),
		Commit:  new(commitIndex),
		Entries: entries,
	}
}

func makePreVoteRequest(term uint64) *raftpb.Message {
	request := makeVoteRequest(term)
	request.Type = raftpb.MsgPreVote.Enum()
	return request
}

func (group *scriptedGroup) findSentMessage(messageType raftpb.MessageType) *raftpb.Message {
	group.t.Helper()
	for _, message := range group.sent {
		if body, isRaft := message.Body.(*raftpb.Message); isRaft && body.GetType() == messageType {
			return body
		}
	}
	group.t.Fatalf("replica sent no %v", messageType)
	return nil
}

// Node 2 is destroyed, and node 4 has committed its own removal. The votes of
// nodes 1 and 3 are a majority only after that removal.
func TestReplicaWinsElectionAfterLearningOfCommittedRemoval(t *testing.T) {
	sender := startGroupWithRemoval(t, 3, 2, 2)
	request := sender.findSentMessage(raftpb.MsgPreVote)
	sender.deliver(3, makePreVoteRequest(4))
	for senderID, message := range map[uint64]*raftpb.Message{3: request, 4: sender.findSentMessage(raftpb.MsgPreVoteResp)} {
		group := startGroupWithRemoval(t, 3, 2, 1)
		group.deliver(senderID, message)
		for range electionTicks {
			group.Tick()
			group.runTasks()
		}
		for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
			group.deliver(3, &raftpb.Message{Type: messageType.Enum(), Term: new(uint64(4))})
		}
		if !group.isLeader() {
			t.Errorf("after %v: state is %v with %+v, expected a leader", message.GetType(), group.softState.RaftState, group.hardState)
		}
	}
}

func TestCommitIndexOfConflictingEntryIsIgnored(t *testing.T) {
	group := startGroupWithRemoval(t, 3, 2, 1)
	group.deliver(3, startGroupWithRemoval(t, 3, 3, 2).findSentMessage(raftpb.MsgPreVote))
	if group.hardState.CommitIndex != 1 {
		t.Errorf("commit index is %d, expected 1", group.hardState.CommitIndex)
	}
}

// The removal is committed in term 4. The leader of term 3 has another entry at its index.
func TestAdoptedCommitIndexIsNotAcknowledgedToStaleLeader(t *testing.T) {
	group := startGroupWithRemoval(t, 2, 2, 1)
	group.deliver(2, startGroupWithRemoval(t, 4, 2, 2).findSentMessage(raftpb.MsgPreVote))
	group.deliver(3, makeAppend(3, 1, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(3))}))
	if response := group.findSentMessage(raftpb.MsgAppResp); response.GetTerm() != 4 || response.GetIndex() != 0 {
		t.Errorf("response has term %d and index %d, expected 4 and 0", response.GetTerm(), response.GetIndex())
	}
}

func TestDelayedRejectionOmitsCommitIndexOfLaterTerm(t *testing.T) {
	group := startGroupWithRemoval(t, 2, 2, 1)
	request := makePreVoteRequest(3)
	request.From = new(uint64(3))
	// The rejection stays pending until the flush that follows the heartbeat.
	group.stepRaft(request)
	group.deliver(2, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(4)), Commit: new(uint64(2))})
	if rejection := group.findSentMessage(raftpb.MsgPreVoteResp); rejection.GetTerm() != 2 || rejection.GetCommit() > 1 {
		t.Errorf("rejection has term %d and commit index %d, expected 2 and at most 1", rejection.GetTerm(), rejection.GetCommit())
	}
}

func TestFollowersCampaignInTheOrderOfTheRanking(t *testing.T) {
	for name, testCase := range map[string]struct {
		ranking           []uint64
		stoppedIDs        []uint64
		isLeaderRestarted bool
		expectedTickCount int64
	}{
		"first, stopped leader":   {[]uint64{2, 1, 3}, []uint64{2}, false, 1},
		"first, restarted leader": {[]uint64{2, 1, 3}, nil, true, 1},
		"second, stopped leader":  {[]uint64{2, 3, 1}, []uint64{2}, false, 1 + campaignStepTicks},
		"second, both stopped":    {[]uint64{2, 3, 1}, []uint64{2, 3}, false, 1},
		"first, silent leader":    {[]uint64{2, 1, 3}, []uint64{3}, false, electionTicks + leaseSkewTicks},
		"second, silent leader":   {[]uint64{2, 3, 1}, nil, false, electionTicks + leaseSkewTicks + campaignStepTicks},
	} {
		group, tickCount := newScriptedFollower(t), int64(0)
		group.SetLeaderRankings(testCase.ranking)
		if group.stoppedIDs = testCase.stoppedIDs; testCase.isLeaderRestarted {
			group.deliver(2, &wire.RecoveryRequest{Nonce: 9, Round: 1})
		}
		for ; len(group.listSent(3, raftpb.MsgPreVote)) == 0 && tickCount < 2*electionTicks; tickCount++ {
			group.Tick()
			group.runTasks()
		}
		if tickCount != testCase.expectedTickCount {
			t.Errorf("%s: the campaign began after %d ticks, expected %d", name, tickCount, testCase.expectedTickCount)
		}
	}
}

func TestFollowerOfARunningLeaderGrantsNoPreVote(t *testing.T) {
	for _, stoppedIDs := range [][]uint64{nil, {2}} {
		group, request := newScriptedFollower(t), makePreVoteRequest(3)
		group.stoppedIDs, request.Index, request.LogTerm = stoppedIDs, new(uint64(2)), new(uint64(2))
		group.deliver(3, request)
		if responseCount := len(group.listSent(3, raftpb.MsgPreVoteResp)); responseCount != len(stoppedIDs) {
			t.Errorf("%d responses were sent with stopped nodes %v, expected %d", responseCount, stoppedIDs, len(stoppedIDs))
		}
	}
}
