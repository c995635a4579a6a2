package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func makeAbsence(index uint64, absentIDs ...uint64) wire.Membership {
	return wire.Membership{Index: index, Voters: initialMembership.Voters, Absent: absentIDs}
}

// runTicks returns what the replica sends. Before each tick it calls prepare, unless that is nil.
func (group *scriptedGroup) runTicks(tickCount int64, prepare func()) (sent []*wire.Message) {
	for range tickCount {
		if prepare != nil {
			prepare()
		}
		group.sent = nil
		group.Tick()
		group.runTasks()
		sent = append(sent, group.sent...)
	}
	return sent
}

func hasRaftMessage(messages []*wire.Message, messageType raftpb.MessageType) bool {
	return slices.ContainsFunc(messages, func(message *wire.Message) bool {
		body, isRaft := message.Body.(*raftpb.Message)
		return isRaft && body.GetType() == messageType
	})
}

// newLeaderWithAStoppedVoter is newLeaderWithAStalledReporter, after which node 2 acknowledges the log.
func newLeaderWithAStoppedVoter(t *testing.T, clusterVersion uint32, silentIDs ...uint64) *scriptedGroup {
	group := newLeaderWithAStalledReporter(t, clusterVersion, silentIDs...)
	group.acknowledgeLog(2)
	return group
}

// newLeaderWithAStalledReporter returns the leader after node 3 has stopped, and node 2 has reported silentIDs for a second.
func newLeaderWithAStalledReporter(t *testing.T, clusterVersion uint32, silentIDs ...uint64) *scriptedGroup {
	group := newScriptedGroup(t)
	group.electReplica()
	group.clusterVersion, group.stoppedIDs = clusterVersion, []uint64{3}
	group.runTicks(ticksPerSecond, func() { group.deliver(2, &wire.ProbeResponse{Silent: silentIDs}) })
	return group
}

// newFollowerWithAbsence returns a follower that has applied the absence of nodeID, from leader 2.
func newFollowerWithAbsence(t *testing.T, nodeID uint64) *scriptedGroup {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3, 2, 3)
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: wire.AppendMembership(nil, makeAbsence(2, nodeID))}
	group.deliver(2, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Index: new(uint64(1)), LogTerm: new(uint64(1)), Commit: new(uint64(2)),
		Entries: []*raftpb.Entry{
			{Index: new(uint64(2)), Term: new(uint64(2)), Type: raftpb.EntryConfChange.Enum(), Data: testutil.Must(proto.Marshal(change))},
		},
	})
	return group
}

func TestAbsenceNeedsVersion4AndEveryOtherVotersReport(t *testing.T) {
	for name, testCase := range map[string]struct {
		clusterVersion         uint32
		silentIDs, expectedIDs []uint64
	}{
		"unreachable for all":  {clusterversion.Fourth, []uint64{3}, []uint64{3}},
		"node 2 reaches it":    {clusterversion.Fourth, nil, nil},
		"at cluster version 3": {clusterversion.Third, []uint64{3}, nil},
	} {
		group := newLeaderWithAStoppedVoter(t, testCase.clusterVersion, testCase.silentIDs...)
		if absentIDs := group.log.getLatestMembership().Absent; !slices.Equal(absentIDs, testCase.expectedIDs) {
			t.Errorf("%s: absent voters are %v, expected %v", name, absentIDs, testCase.expectedIDs)
		}
	}
}

func TestAbsenceAwaitsAnEntryThatTheOtherVotersHaveStored(t *testing.T) {
	group := newLeaderWithAStalledReporter(t, clusterversion.Fourth, 3)
	if uncountedIDs := group.GetStatus().Uncounted; uncountedIDs != nil {
		t.Fatalf("voters %v are not counted, although node 2 has acknowledged nothing", uncountedIDs)
	}
	// A late acknowledgement of the suspect commits the entry, and shows nothing about the others.
	if group.acknowledgeLog(3); group.GetStatus().Uncounted != nil || group.hardState.CommitIndex != group.log.getLast().Index {
		t.Fatalf("status is %+v, expected a committed log and no absence", group.GetStatus())
	}
	group.acknowledgeLog(2)
	if status := group.GetStatus(); !slices.Equal(status.Uncounted, []uint64{3}) || status.Absent != nil {
		t.Errorf("status is %+v, expected the uncommitted absence of node 3", status)
	}
}

func TestOnlyPresentVotersCommitAnAbsenceAndAReadmission(t *testing.T) {
	group := newLeaderWithAStoppedVoter(t, clusterversion.Fourth, 3)
	for _, expectedIDs := range [][]uint64{{3}, nil} {
		lastIndex := group.log.getLast().Index
		if group.acknowledgeLog(3); group.hardState.CommitIndex == lastIndex {
			t.Fatalf("node 3 committed the change to the absent voters %v", expectedIDs)
		}
		if group.acknowledgeLog(2); group.hardState.CommitIndex != lastIndex || !slices.Equal(group.GetStatus().Absent, expectedIDs) {
			t.Fatalf("status is %+v, expected index %d to be applied with the absent voters %v", group.GetStatus(), lastIndex, expectedIDs)
		}
		group.stoppedIDs = nil
		group.deliver(3, &wire.ProbeResponse{})
	}
	group.Propose(nil, func(Outcome) {})
	group.runTasks()
	if group.acknowledgeLog(3); group.hardState.CommitIndex != group.log.getLast().Index {
		t.Error("node 3 commits nothing after its readmission")
	}
}

func TestAbsentVoterConfirmsNoRead(t *testing.T) {
	group := newLeaderWithAStoppedVoter(t, clusterversion.Fourth, 3)
	group.acknowledgeLog(2)
	isAnswered := false
	group.sent = nil
	group.RequestRead(func(error) { isAnswered = true })
	group.runTasks()
	var context []byte
	for _, message := range group.sent {
		if body, isRaft := message.Body.(*raftpb.Message); isRaft && body.GetType() == raftpb.MsgHeartbeat {
			context = body.GetContext()
		}
	}
	for _, nodeID := range []uint64{3, 2} {
		group.deliver(nodeID, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(2)), Context: context})
		if isAnswered != (nodeID == 2) {
			t.Errorf("the read is answered: %t after the response of node %d", isAnswered, nodeID)
		}
	}
}

func TestLeaderStepsDownIfOnlyAnAbsentVoterAnswersHeartbeats(t *testing.T) {
	for _, nodeID := range []uint64{3, 2} {
		group := newLeaderWithAStoppedVoter(t, clusterversion.Fourth, 3)
		group.acknowledgeLog(2)
		// The acknowledgment of node 2 satisfies the first quorum check.
		group.runTicks(3*checkQuorumTicks, func() {
			group.deliver(nodeID, &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(2))})
		})
		if isExpected := nodeID == 2; group.isLeader() != isExpected {
			t.Errorf("isLeader is %t with heartbeat responses from only node %d, expected %t", !isExpected, nodeID, isExpected)
		}
	}
}

func TestAbsentVoterElectsNoLeader(t *testing.T) {
	group := newFollowerWithAbsence(t, 3)
	group.deliver(2, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(uint64(2))})
	for _, nodeID := range []uint64{3, 2} {
		if group.deliver(nodeID, &raftpb.Message{Type: raftpb.MsgVoteResp.Enum(), Term: new(uint64(3))}); group.isLeader() != (nodeID == 2) {
			t.Errorf("the replica leads: %t after the vote of node %d", group.isLeader(), nodeID)
		}
	}
}

func TestAbsentVoterCampaignsOnlyOnceAPresentOneIsExcused(t *testing.T) {
	group := newFollowerWithAbsence(t, 1)
	sent := group.deliver(2, &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), Term: new(uint64(2))})
	if sent = append(sent, group.runTicks(5*electionTicks, nil)...); hasRaftMessage(sent, raftpb.MsgVote) || hasRaftMessage(sent, raftpb.MsgPreVote) {
		t.Error("an absent voter campaigned")
	}
	if group.excusedIDs = []uint64{2}; !hasRaftMessage(group.runTicks(5*electionTicks, nil), raftpb.MsgPreVote) {
		t.Error("the voter did not campaign after the excuse of node 2")
	}
}

func TestAbsentVoterIsNoWitness(t *testing.T) {
	group := newFollowerWithAbsence(t, 3)
	group.sent = nil
	if group.AnnounceStop(func() {}); len(group.sent) != 1 || group.sent[0].To != 2 {
		t.Errorf("the replica sent %v, expected one notice to node 2", group.sent)
	}
}

// Node 1 restarts, and only node 2 answers. Without an absence, an intact disk is indistinguishable from an old copy.
func TestRecoveryOmitsOnlyAVoterThatNoMembershipCounts(t *testing.T) {
	fiveVoters := wire.Membership{Index: 5, Voters: []uint64{1, 2, 3, 4, 5}, Absent: []uint64{3, 4}}
	for name, testCase := range map[string]struct {
		committed, latest      wire.Membership
		excusedIDs, awaitedIDs []uint64
	}{
		"no absence":              {initialMembership, initialMembership, nil, []uint64{3}},
		"uncommitted absence":     {initialMembership, makeAbsence(5, 3), nil, []uint64{3}},
		"committed absence":       {makeAbsence(5, 3), makeAbsence(5, 3), nil, nil},
		"uncommitted readmission": {makeAbsence(5, 3), makeAbsence(6), nil, []uint64{3}},
		"present voter excused":   {fiveVoters, fiveVoters, []uint64{5}, []uint64{3, 4}},
	} {
		group := newScriptedGroup(t)
		group.excusedIDs = testCase.excusedIDs
		group.runTicks(60*ticksPerSecond, func() {
			if group.recovery != nil {
				group.respond(func(response *wire.RecoveryResponse) {
					response.Committed, response.Latest = testCase.committed, testCase.latest
				}, 2)
			}
		})
		if awaitedIDs := group.GetStatus().AwaitedPeers; group.HasRecovered() != (testCase.awaitedIDs == nil) ||
			!group.HasRecovered() && !slices.Equal(awaitedIDs, testCase.awaitedIDs) {
			t.Errorf("%s: status is %+v, expected the awaited peers %v", name, group.GetStatus(), testCase.awaitedIDs)
		}
	}
}

// Node 5 is absent, node 4 is excused, and nodes 2 and 3 answer.
func TestExcuseSuspendsAnAbsenceOnlyIfSomeMembershipNeedsTheVoter(t *testing.T) {
	fiveVoters := wire.Membership{Index: 5, Voters: []uint64{1, 2, 3, 4, 5}, Absent: []uint64{5}}
	for name, testCase := range map[string]struct {
		membership     wire.Membership
		clusterVersion uint32
		isRecovered    bool
	}{
		"three present voters remain":      {fiveVoters, clusterversion.Fifth, true},
		"a node of version 4 may count it": {fiveVoters, clusterversion.Fourth, false},
		"two of four before a removal":     {wire.Membership{Index: 5, Voters: []uint64{1, 2, 5}, RemovedVoter: 4, Absent: []uint64{5}}, clusterversion.Fifth, false},
	} {
		group := newScriptedGroup(t)
		group.excusedIDs, group.clusterVersion = []uint64{4}, testCase.clusterVersion
		group.runTicks(5*ticksPerSecond, func() {
			for _, nodeID := range []uint64{2, 3} {
				if group.recovery != nil {
					group.respond(func(response *wire.RecoveryResponse) {
						response.Committed, response.Latest = testCase.membership, testCase.membership
					}, nodeID)
				}
			}
		})
		if group.HasRecovered() != testCase.isRecovered {
			t.Errorf("%s: status is %+v, expected HasRecovered to be %t", name, group.GetStatus(), testCase.isRecovered)
		}
	}
}

// Node 3 stops cleanly with the leader, node 1, as its witness. Node 2 then takes over.
func TestStopAwaitsTheAbsenceOfAVoterWhoseNoticeAHandoverHasVoided(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	group.clusterVersion = clusterversion.Fourth
	receipt := findBody[wire.StopReceipt](group.deliver(3, &wire.StopNotice{Nonce: stoppedNonce}), 3)
	group.deliver(3, &wire.StopNotice{Nonce: stoppedNonce, Challenge: receipt.Challenge, Witnesses: []uint64{1}})
	if group.stoppedIDs = []uint64{3}; group.IsAbsenceDue() {
		t.Error("an absence is due while the witness leads")
	}
	if group.deliver(2, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), Term: new(uint64(3))}); !group.IsAbsenceDue() {
		t.Error("no absence is due after the handover")
	}
	if group.excusedIDs = []uint64{2}; group.IsAbsenceDue() {
		t.Error("an absence is due that no quorum can commit")
	}
}
