package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

const stoppedNonce, successorNonce = 50, 51

// findBody returns the last body of type Body that was sent to nodeID, or nil.
func findBody[Body any](messages []*wire.Message, nodeID uint64) (found *Body) {
	for _, message := range messages {
		if body, isBody := message.Body.(*Body); isBody && message.To == nodeID {
			found = body
		}
	}
	return found
}

func (group *scriptedGroup) deliverAppend(from uint64, entries ...*raftpb.Entry) {
	group.deliver(from, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(uint64(2)), Index: new(uint64(1)), LogTerm: new(uint64(1)), Entries: entries,
	})
}

// deliverAbsences appends, without committing them, one change of the absent voters for each element of changes.
func (group *scriptedGroup) deliverAbsences(changes ...[]uint64) {
	var entries []*raftpb.Entry
	for position, absentIDs := range changes {
		index := uint64(2 + position)
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: wire.AppendMembership(nil, makeAbsence(index, absentIDs...))}
		entries = append(entries, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Index: &index, Term: new(uint64(2)), Data: statestore.Marshal(change)})
	}
	group.deliverAppend(2, entries...)
}

func TestStopDuringAnUncommittedAbsenceTakesAPresentWitness(t *testing.T) {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3, 2, 3)
	group.deliverAbsences([]uint64{3})
	group.sent = nil
	group.AnnounceStop(func() {})
	if notice := findBody[wire.StopNotice](group.sent, 2); len(group.sent) != 1 || notice == nil || notice.MembershipIndex != 1 {
		t.Errorf("the replica sent %v, expected one notice to node 2 with the committed membership", group.sent)
	}
}

// Node 2 stops, with node 1 as its witness.
func TestWitnessReturnsNoticeOnlyIfNoOtherIncarnationCanHaveRecovered(t *testing.T) {
	doNothing := func(*scriptedGroup) {}
	appendFromOtherLeader := func(group *scriptedGroup) { group.deliverAppend(3) }
	for name, testCase := range map[string]struct {
		beforeEcho, afterEcho func(*scriptedGroup)
		challengeOffset       uint64
		isReturned            bool
	}{
		"nothing happens":                 {doNothing, doNothing, 0, true},
		"late append of the stopped node": {doNothing, func(group *scriptedGroup) { group.deliverAppend(2) }, 0, true},
		"wrong challenge":                 {doNothing, doNothing, 2, false},
		"other leader":                    {doNothing, appendFromOtherLeader, 0, false},
		"other leader before a late echo": {appendFromOtherLeader, doNothing, 0, false},
		"other incarnation": {doNothing, func(group *scriptedGroup) {
			group.deliver(2, &wire.RecoveryRequest{Nonce: 99, Round: 1})
		}, 0, false},
		"absence of another voter":    {doNothing, func(group *scriptedGroup) { group.deliverAbsences([]uint64{3}) }, 0, true},
		"past absence of the witness": {doNothing, func(group *scriptedGroup) { group.deliverAbsences([]uint64{1}, nil) }, 0, false},
		"membership change": {doNothing, func(group *scriptedGroup) {
			change := &raftpb.ConfChange{Context: wire.AppendMembership(nil, wire.Membership{Index: 2, Voters: []uint64{1, 2, 3, 4}})}
			group.deliverAppend(2, &raftpb.Entry{
				Type: raftpb.EntryConfChange.Enum(), Index: new(uint64(2)), Term: new(uint64(2)), Data: statestore.Marshal(change),
			})
		}, 0, false},
	} {
		group := newScriptedGroup(t)
		group.respond(nil, 2, 3, 2, 3)
		notice := wire.StopNotice{Nonce: stoppedNonce, MembershipIndex: 1}
		receipt := findBody[wire.StopReceipt](group.deliver(2, new(notice)), 2)
		testCase.beforeEcho(group)
		notice.Challenge, notice.Witnesses = receipt.Challenge+testCase.challengeOffset, []uint64{1}
		group.deliver(2, &notice)
		testCase.afterEcho(group)
		response := findBody[wire.RecoveryResponse](group.deliver(2, &wire.RecoveryRequest{Nonce: successorNonce, Round: 1}), 2)
		if isReturned := response.StopNotice != nil; isReturned != testCase.isReturned {
			t.Errorf("%s: the witness returned the notice: %t, expected %t", name, isReturned, testCase.isReturned)
		}
	}
}

func TestRecoveringReplicaIsNoWitness(t *testing.T) {
	if sent := newScriptedGroup(t).deliver(2, &wire.StopNotice{Nonce: stoppedNonce, MembershipIndex: 1}); len(sent) > 0 {
		t.Errorf("the replica sent %+v, expected no receipt", sent[0].Body)
	}
}

// Node 1 starts, node 2 replies, and node 3 is down.
func TestWitnessesEndRecoveryOnlyIfAllReplyAndALogReachesNotice(t *testing.T) {
	initial := wire.Position{Index: 1, Term: 1}
	for name, testCase := range map[string]struct {
		notice      *wire.StopNotice
		isRecovered bool
	}{
		"no notice":       {nil, false},
		"notice":          {&wire.StopNotice{Term: 7, Last: initial, Witnesses: []uint64{2}}, true},
		"missing witness": {&wire.StopNotice{Term: 7, Last: initial, Witnesses: []uint64{2, 3}}, false},
		"old disk":        {&wire.StopNotice{Term: 7, Last: wire.Position{Index: 2, Term: 1}, Witnesses: []uint64{2}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			group := newScriptedGroup(t)
			group.respond(func(response *wire.RecoveryResponse) { response.StopNotice = testCase.notice }, 2)
			for range recoveryRetryTicks {
				group.Tick()
				group.runTasks()
			}
			group.checkRecovered(testCase.isRecovered)
			if hasGrantedVote(group.deliver(3, makeVoteRequest(7))) {
				t.Error("replica voted in term 7, in which the stopped incarnation may have voted")
			}
		})
	}
}

func TestStoppingReplicaLeavesRaftAndChoosesItsLeaderAsWitness(t *testing.T) {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3, 2, 3)
	group.deliverAppend(3)
	isDone := false
	group.AnnounceStop(func() { isDone = true })
	if sent := group.deliver(3, makeVoteRequest(9)); len(sent) > 0 {
		t.Errorf("the stopped replica sent %+v", sent[0].Body)
	}
	group.deliver(2, &wire.StopReceipt{Nonce: group.nonce, Challenge: 21})
	notice := findBody[wire.StopNotice](group.deliver(3, &wire.StopReceipt{Nonce: group.nonce, Challenge: 31}), 3)
	if notice == nil || notice.Challenge != 31 || notice.Term != 2 || !slices.Equal(notice.Witnesses, []uint64{3}) || isDone {
		t.Fatalf("notice is %+v and isDone is %t, expected term 2, challenge 31 and the witness 3", notice, isDone)
	}
	if group.deliver(3, &wire.StopReceipt{Nonce: group.nonce, Challenge: 31, IsConfirmed: true}); !isDone {
		t.Error("the announcement has not ended after its witness confirmed it")
	}
}

// Node 1 restarts twice, node 2 is its witness, and node 3 is down.
func TestCleanStopBeforeRecoveryKeepsNotice(t *testing.T) {
	// Both scripted replicas have the ID 1, and know each other as node 2.
	witness := newScriptedGroup(t)
	witness.respond(nil, 2, 3, 2, 3)
	notice := wire.StopNotice{Nonce: stoppedNonce, MembershipIndex: 1}
	notice.Challenge, notice.Witnesses = findBody[wire.StopReceipt](witness.deliver(2, new(notice)), 2).Challenge, []uint64{1}
	witness.deliver(2, &notice)
	requestNotice := func(nonce uint64) *wire.StopNotice {
		return findBody[wire.RecoveryResponse](witness.deliver(2, &wire.RecoveryRequest{Nonce: nonce, Round: 1}), 2).StopNotice
	}

	// The witness's response is lost, so this incarnation never recovers.
	unrecovered := newScriptedGroup(t)
	if requestNotice(unrecovered.nonce) == nil {
		t.Fatal("the witness returned no notice to the first incarnation after the stop")
	}
	unrecovered.sent = nil
	unrecovered.AnnounceStop(func() {})
	unrecovered.runTasks()
	for _, message := range unrecovered.sent {
		if message.To == 2 {
			witness.deliver(2, message.Body)
		}
	}
	if requestNotice(unrecovered.nonce) != nil {
		t.Error("the witness returned the notice for a delayed request of the stopped incarnation")
	}
	if requestNotice(unrecovered.nonce+1) == nil {
		t.Error("the witness has dropped the notice, although no incarnation has recovered since the clean stop")
	}
	if requestNotice(unrecovered.nonce+2) != nil {
		t.Error("the witness returned the notice, although the previous incarnation may have recovered with it")
	}
}

func TestReplicaThatStopsBeforeRecoveryNeverRecovers(t *testing.T) {
	for name, responderIDs := range map[string][]uint64{"awaiting peers": nil, "about to copy a log": {2, 3, 2, 3}} {
		group, isDone := newScriptedGroup(t), false
		group.respond(func(response *wire.RecoveryResponse) { response.Last.Index++ }, responderIDs...)
		group.AnnounceStop(func() { isDone = true })
		group.respond(nil, 2, 3, 2, 3)
		for range unrecoveredStopTicks {
			group.Tick()
			group.runTasks()
		}
		if group.HasRecovered() || group.receiver != nil || !isDone {
			t.Errorf("%s: HasRecovered is %t, receiver is %v and isDone is %t, expected false, nil and true",
				name, group.HasRecovered(), group.receiver, isDone)
		}
	}
}

func TestStopDuringInstallationLeavesReplicaUnrecovered(t *testing.T) {
	group, isDone := newScriptedGroup(t), false
	group.startEmptyTransfer()
	group.recovery.pathCounter = &group.counters.FullRecoveries
	if group.Flush(); !group.receiver.isInstalling {
		t.Fatal("the installation has not begun")
	}
	group.AnnounceStop(func() { isDone = true })
	if findBody[wire.UnrecoveredStop](group.sent, 2) == nil || isDone {
		t.Errorf("isDone is %t, expected false and an UnrecoveredStop for node 2", isDone)
	}
	for range unrecoveredStopTicks {
		group.Tick()
		group.runTasks()
	}
	if group.HasRecovered() || hasGrantedVote(group.deliver(3, makeVoteRequest(9))) || !isDone {
		t.Errorf("HasRecovered is %t and isDone is %t, expected false, true and no vote", group.HasRecovered(), isDone)
	}
}

func TestStopDuringSnapshotTransferLeavesNotice(t *testing.T) {
	for _, isInstalling := range []bool{false, true} {
		group, isDone := newScriptedGroup(t), false
		group.respond(nil, 2, 3, 2, 3)
		group.deliver(2, &raftpb.Message{Type: raftpb.MsgSnap.Enum(), Term: new(uint64(2)), Index: new(uint64(9)), LogTerm: new(uint64(2))})
		if isInstalling {
			group.installTransfer()
		}
		group.AnnounceStop(func() { isDone = true })
		group.runTasks()
		notice := findBody[wire.StopNotice](group.deliver(2, &wire.StopReceipt{Nonce: group.nonce, Challenge: 21}), 2)
		if notice == nil || !slices.Equal(notice.Witnesses, []uint64{2}) || isDone {
			t.Fatalf("isInstalling %t: notice is %+v and isDone is %t, expected the witness 2 and false", isInstalling, notice, isDone)
		}
		group.deliver(2, &wire.StopReceipt{Nonce: group.nonce, Challenge: 21, IsConfirmed: true})
		if !isDone || group.node != nil || group.receiver != nil {
			t.Errorf("isInstalling %t: isDone is %t, expected true, and neither Raft nor a transfer", isInstalling, isDone)
		}
	}
}
