package replica

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile/blockfiletest"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// These tests script the peers of one replica, for rules of recovery whose
// absence shows only in interleavings too rare for the simulation to find.

var initialMembership = wire.Membership{Index: 1, Voters: []uint64{1, 2, 3}}

// scriptedGroup is node 1 of a new group, and its [Environment].
type scriptedGroup struct {
	*Replica
	t      *testing.T
	random *rand.Rand
	tasks  []func()
	sent   []*wire.Message
	// excusedIDs are the nodes for which IsExcused is true.
	excusedIDs                 []uint64
	catchingUpIDs              []uint64
	stealPercents              map[uint64]int
	impairedIDs, substituteIDs []uint64
	spreadLevels               map[uint64]int
	// stoppedIDs are the nodes for which IsStopped is true.
	stoppedIDs     []uint64
	clusterVersion uint32
}

func (group *scriptedGroup) GetClusterVersion() uint32 { return group.clusterVersion }
func (group *scriptedGroup) IsStopped(nodeID uint64) bool {
	return slices.Contains(group.stoppedIDs, nodeID)
}

func (group *scriptedGroup) Send(message *wire.Message)        { group.sent = append(group.sent, message) }
func (group *scriptedGroup) DrawRandom() uint64                { return group.random.Uint64() }
func (*scriptedGroup) GetRoundTrip(uint64) time.Duration       { return 0 }
func (group *scriptedGroup) GetStealPercent(nodeID uint64) int { return group.stealPercents[nodeID] }

func (group *scriptedGroup) IsNodeSubstitute(nodeID uint64) bool {
	return slices.Contains(group.substituteIDs, nodeID)
}

func (group *scriptedGroup) IsNodeImpaired(nodeID uint64) bool {
	return slices.Contains(group.impairedIDs, nodeID)
}

func (group *scriptedGroup) IsNodeCatchingUp(nodeID uint64) bool {
	return slices.Contains(group.catchingUpIDs, nodeID)
}

func (group *scriptedGroup) GetSpreadLevel(nodeID uint64) int { return group.spreadLevels[nodeID] }
func (*scriptedGroup) GetSyncLatency() time.Duration          { return 0 }
func (group *scriptedGroup) IsExcused(nodeID uint64) bool {
	return slices.Contains(group.excusedIDs, nodeID)
}

func (group *scriptedGroup) Submit(_ Queue, work, done func()) {
	group.tasks = append(group.tasks, work, done)
}

func (group *scriptedGroup) WriteLog(record raftlog.Record, done func()) {
	group.Submit(QueueLog, func() { group.storage.WriteLog(record) }, done)
}

func newScriptedGroup(t *testing.T) *scriptedGroup {
	return startScriptedGroup(t, map[uint32][]uint64{0: initialMembership.Voters}, nil)
}

func startScriptedGroup(t *testing.T, votersByStoredGroup map[uint32][]uint64, seedPeers []uint64) *scriptedGroup {
	logger := slog.New(slog.DiscardHandler)
	disk, err := pebbledisk.Open(vfs.NewMem(), "data", logger, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { disk.Close() })
	engine := storage.OpenEngine(disk, blockfiletest.NewDirectory(), storage.DefaultOptions)
	if err := engine.InitGroups(votersByStoredGroup); err != nil {
		t.Fatal(err)
	}
	group := &scriptedGroup{t: t, random: rand.New(rand.NewPCG(1, 1))}
	group.Replica = New(
		Config{NodeID: 1, Storage: engine, Environment: group, Open: testmachine.Open, Limits: DefaultLimits, Logger: logger})
	group.SetSeedPeers(seedPeers)
	group.Tick()
	group.runTasks()
	return group
}

func (group *scriptedGroup) runTasks() {
	for group.Flush(); len(group.tasks) > 0; group.Flush() {
		removePrefix(&group.tasks, 1)[0]()
	}
}

// deliver sends body with the current token, and returns what the replica sends.
func (group *scriptedGroup) deliver(from uint64, body any) []*wire.Message {
	return group.deliverWithToken(from, group.getPeer(from).issuedToken, body)
}

func (group *scriptedGroup) deliverWithToken(from, token uint64, body any) []*wire.Message {
	if message, isRaft := body.(*raftpb.Message); isRaft {
		message.From, message.To = new(from), new(uint64(1))
	}
	group.sent = nil
	group.Step(&wire.Message{From: from, To: 1, EchoedToken: token, Body: body})
	group.runTasks()
	return group.sent
}

// respond answers the current round for each node, with an initial log and the
// changes that edit makes.
func (group *scriptedGroup) respond(edit func(response *wire.RecoveryResponse), nodeIDs ...uint64) {
	for _, nodeID := range nodeIDs {
		response := &wire.RecoveryResponse{
			Request: wire.RecoveryRequest{Nonce: group.nonce, Round: group.recovery.round}, Nonce: nodeID,
			Term: 1, Last: wire.Position{Index: 1, Term: 1}, Committed: initialMembership, Latest: initialMembership,
		}
		if edit != nil {
			edit(response)
		}
		group.deliver(nodeID, response)
	}
}

func (group *scriptedGroup) checkRecovered(expected bool) {
	group.t.Helper()
	if group.HasRecovered() != expected {
		group.t.Fatalf("HasRecovered is %t with status %+v", !expected, group.GetStatus())
	}
}

func makeVoteRequest(term uint64) *raftpb.Message {
	return &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(term), Index: new(uint64(1)), LogTerm: new(uint64(1))}
}

func hasGrantedVote(messages []*wire.Message) bool {
	return slices.ContainsFunc(messages, func(message *wire.Message) bool {
		body, isRaft := message.Body.(*raftpb.Message)
		return isRaft && body.GetType() == raftpb.MsgVoteResp && !body.GetReject()
	})
}

func TestRecoveryRepeatsUntilNoPeerHasRestarted(t *testing.T) {
	group := newScriptedGroup(t)
	restart := func(response *wire.RecoveryResponse) { response.Nonce = 99 }
	group.respond(nil, 2, 3)
	group.checkRecovered(false)
	group.respond(nil, 2)
	group.respond(restart, 3)
	group.checkRecovered(false)
	group.respond(nil, 2)
	group.respond(restart, 3)
	group.checkRecovered(true)
}

func TestRecoveryIgnoresResponsesToOtherRequests(t *testing.T) {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3)
	group.respond(func(response *wire.RecoveryResponse) { response.Request.Round-- }, 2, 3)
	group.respond(func(response *wire.RecoveryResponse) { response.Request.Nonce++ }, 2, 3)
	group.checkRecovered(false)
}

func TestRecoveredReplicaDoesNotVoteInHighestTermSeen(t *testing.T) {
	group := newScriptedGroup(t)
	if hasGrantedVote(group.deliver(3, makeVoteRequest(5))) {
		t.Error("replica voted while recovering")
	}
	group.respond(func(response *wire.RecoveryResponse) { response.Term = 5 }, 2, 3, 2, 3)
	if hasGrantedVote(group.deliver(3, makeVoteRequest(5))) {
		t.Error("replica voted in term 5, in which an earlier incarnation may have voted")
	}
	if !hasGrantedVote(group.deliver(3, makeVoteRequest(6))) {
		t.Error("replica did not vote in term 6")
	}
}

func TestRecoveryRequestFencesEarlierIncarnation(t *testing.T) {
	group := newScriptedGroup(t)
	group.respond(nil, 2, 3, 2, 3)
	oldToken := group.getPeer(2).issuedToken
	newToken := group.deliver(2, &wire.RecoveryRequest{Nonce: 99, Round: 1})[0].IssuedToken
	if hasGrantedVote(group.deliverWithToken(2, oldToken, makeVoteRequest(2))) {
		t.Error("replica accepted a message from an earlier incarnation")
	}
	if !hasGrantedVote(group.deliverWithToken(2, newToken, makeVoteRequest(2))) {
		t.Error("replica rejected a message from the current incarnation")
	}
}

func TestRecoveryAwaitsEveryPossibleLeader(t *testing.T) {
	for name, testCase := range map[string]struct {
		committed, latest wire.Membership
		expectedPeers     []uint64
	}{
		"uncommitted promotion": {initialMembership, wire.Membership{Index: 5, Voters: []uint64{1, 2, 3, 4}}, []uint64{3, 4}},
		"unfinished removal":    {committed: wire.Membership{Index: 5, Voters: []uint64{1, 2, 4}, RemovedVoter: 3}, expectedPeers: []uint64{3, 4}},
		"finished removal":      {committed: wire.Membership{Index: 6, Voters: []uint64{1, 2, 4}}, expectedPeers: []uint64{4}},
	} {
		group := newScriptedGroup(t)
		group.respond(func(response *wire.RecoveryResponse) {
			response.Committed, response.Latest = testCase.committed, testCase.latest
		}, 2)
		if peers := group.GetStatus().AwaitedPeers; !slices.Equal(peers, testCase.expectedPeers) {
			t.Errorf("%s: awaited peers are %v, expected %v", name, peers, testCase.expectedPeers)
		}
	}
}

// Node 1 has left the group and returns. Nodes 2 and 3 lag, and know only the old membership
// that had it as a voter. Node 4 is a current member, and may lead.
func TestEmptyReplicaAwaitsTheCurrentMembers(t *testing.T) {
	group := startScriptedGroup(t, nil, []uint64{1, 2, 3, 4})
	group.respond(nil, 2, 3)
	if awaited := group.listAwaitedPeers(); !slices.Equal(awaited, []uint64{4}) || group.recovery.round != 1 {
		t.Errorf("round %d awaits nodes %v, expected round 1 to await node 4", group.recovery.round, awaited)
	}
}

// Node 4 leaves the group while node 1 recovers, and deletes its replica.
func TestEmptyReplicaStopsAwaitingAFormerMember(t *testing.T) {
	group := startScriptedGroup(t, nil, []uint64{1, 2, 3, 4})
	group.respond(nil, 2, 3)
	group.SetSeedPeers([]uint64{1, 2, 3})
	if group.respond(nil, 2, 2, 3); group.receiver == nil {
		t.Errorf("status is %+v, expected the replica to copy a log", group.GetStatus())
	}
}

func TestExcusesEndRecoveryOnlyWithMajorityOfStoredReplicas(t *testing.T) {
	stored := map[uint32][]uint64{0: initialMembership.Voters}
	for name, testCase := range map[string]struct {
		votersByStoredGroup map[uint32][]uint64
		excusedIDs          []uint64
		editResponse        func(*wire.RecoveryResponse)
		isRecovered         bool
	}{
		"one excuse":              {stored, []uint64{3}, nil, true},
		"two excuses":             {stored, []uint64{2, 3}, nil, false},
		"one excuse, empty local": {nil, []uint64{3}, nil, false},
		"one excuse, empty peer": {stored, []uint64{3}, func(response *wire.RecoveryResponse) {
			*response = wire.RecoveryResponse{Request: response.Request, Nonce: response.Nonce}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			group := startScriptedGroup(t, testCase.votersByStoredGroup, initialMembership.Voters)
			group.excusedIDs = testCase.excusedIDs
			for tick := int64(0); tick < 4*recoveryRetryTicks && group.recovery != nil && group.receiver == nil; tick++ {
				group.Tick()
				group.respond(testCase.editResponse, 2)
			}
			if hasEnded := group.recovery == nil || group.receiver != nil; hasEnded != testCase.isRecovered {
				t.Errorf("the wait for peers has ended: %t, expected %t", hasEnded, testCase.isRecovered)
			}
		})
	}
}

// Node 2 has the longer log, of term 2, and node 3 the more up-to-date one, of term 3.
func TestRecoveryAwaitsOnlyTheMostUpToDateLogsUncommittedVoters(t *testing.T) {
	overwritten := wire.Membership{Index: 9, Voters: []uint64{1, 2, 3, 4}}
	committed := wire.Membership{Index: 6, Voters: []uint64{1, 2, 3}}
	for name, testCase := range map[string]struct {
		latest        wire.Membership
		expectedPeers []uint64
	}{
		"no change in progress": {committed, []uint64{2, 3}},
		"uncommitted promotion": {wire.Membership{Index: 8, Voters: []uint64{1, 2, 3, 5}}, []uint64{2, 3, 5}},
	} {
		for _, responderIDs := range [][]uint64{{2, 3}, {3, 2}} {
			group := newScriptedGroup(t)
			for _, nodeID := range responderIDs {
				group.respond(func(response *wire.RecoveryResponse) {
					if nodeID == 2 {
						response.Last, response.Latest = wire.Position{Index: 9, Term: 2}, overwritten
					} else {
						response.Last, response.Committed, response.Latest = wire.Position{Index: 8, Term: 3}, committed, testCase.latest
					}
					response.Term = response.Last.Term
				}, nodeID)
			}
			if peers := group.listRequiredPeers(); !slices.Equal(peers, testCase.expectedPeers) {
				t.Errorf("%s, responses from %v: required peers are %v, expected %v", name, responderIDs, peers, testCase.expectedPeers)
			}
		}
	}
}

// electReplica makes node 1 the leader of term 2, with its first entry applied.
func (group *scriptedGroup) electReplica() {
	group.respond(nil, 2, 3, 2, 3)
	group.checkRecovered(true)
	for range electionTicks {
		group.Tick()
		group.runTasks()
	}
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		group.deliver(2, &raftpb.Message{Type: messageType.Enum(), Term: new(uint64(2))})
	}
	group.acknowledgeLog(2)
}

func (group *scriptedGroup) acknowledgeLog(from uint64) []*wire.Message {
	return group.deliver(from, &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(2)), Index: new(group.log.getLast().Index)})
}

func TestLeaderReportsBarrierOnlyOnceCommitted(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	hasBarrier := func(messages []*wire.Message) bool {
		return slices.ContainsFunc(messages, func(message *wire.Message) bool {
			response, isResponse := message.Body.(*wire.RecoveryResponse)
			return isResponse && response.HasBarrier
		})
	}
	for nonce := uint64(98); nonce <= 99; nonce++ {
		for range 2 {
			if hasBarrier(group.deliver(3, &wire.RecoveryRequest{Nonce: nonce, Round: 1})) {
				t.Errorf("nonce %d: leader reported a barrier that only it holds", nonce)
			}
		}
		if !hasBarrier(group.acknowledgeLog(2)) {
			t.Errorf("nonce %d: leader did not report the committed barrier", nonce)
		}
	}
}

func TestRemovalIsReportedOnceQuorumHasSavedItsCommit(t *testing.T) {
	group := newScriptedGroup(t)
	group.electReplica()
	var errs []error
	group.ChangeMembership(RemoveMember, 3, func(err error) { errs = append(errs, err) })
	for group.runTasks(); len(errs) == 0 && group.hardState.CommitIndex < group.log.getLast().Index; {
		group.acknowledgeLog(2)
	}
	membership, savedCommitIndex := group.getAppliedMembership(), group.storage.Log.GetState(0).CommitIndex
	if len(errs) != 1 || errs[0] != nil || membership.HasMember(3) || membership.RemovedVoter != 0 {
		t.Fatalf("errors are %v and membership is %+v, expected a finished removal", errs, membership)
	}
	if group.applied.Index <= membership.Index || savedCommitIndex < membership.Index {
		t.Errorf("applied index is %d and saved commit index %d, expected an entry after index %d",
			group.applied.Index, savedCommitIndex, membership.Index)
	}
}
