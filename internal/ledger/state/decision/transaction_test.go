package decision

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

func (group *testGroup) reserveTransaction(key string) *statev1.Subject {
	open, named := makeOpenTransaction(key)
	group.mustApply(open)
	group.mustApply(makeAdmit(named))
	return named
}

func TestCommitAtTheDeadline(t *testing.T) {
	group := newTestGroup(t)
	early, late := group.reserveTransaction("early"), group.reserveTransaction("late")
	group.mustApply(&statev1.AdvanceClock{NowMs: 999})
	group.mustApply(&statev1.Commit{Subject: early})
	group.mustApply(&statev1.AdvanceClock{NowMs: 1000})
	group.expectRejection(&statev1.Commit{Subject: late}, apierror.Stale, "expired, because the deadline passed")
	group.expectRejection(&statev1.Abort{Subject: early}, apierror.Stale, "committed")
	group.expectState(early, stateCommitted)
	group.expectState(late, stateExpired)
}

func TestClockNeverMovesBackward(t *testing.T) {
	group := newTestGroup(t)
	group.mustApply(&statev1.AdvanceClock{NowMs: 500})
	group.mustApply(&statev1.AdvanceClock{NowMs: 100})
	if nowMs := group.GetNowMs(); nowMs != 500 {
		t.Errorf("the clock is at %d ms, expected 500", nowMs)
	}
}

func TestCommitMustLieWithinTheReservation(t *testing.T) {
	group := newTestGroup(t)
	open, named := makeOpenTransaction("key")
	group.expectRejection(&statev1.Commit{Subject: named}, apierror.NotFound, `transaction "key"`)
	group.mustApply(open)
	group.expectRejection(&statev1.Commit{Subject: named}, apierror.Stale, "no reservation")
	group.expectRejection(&statev1.Admit{Subject: named, Admitted: []*statev1.ShardPatients{{Shard: 2}}}, apierror.InvalidArgument,
		"shard 2")
	group.mustApply(makeAdmit(named))
	group.expectRejection(&statev1.Commit{Subject: named, CostUnits: []uint64{11}}, apierror.InvalidArgument,
		"11 units under policy 0, above the reserved 10")
	group.expectRejection(&statev1.Commit{Subject: named, UnchargedPatientSet: makeSet(2, 3)}, apierror.InvalidArgument, "index 3")
	group.expectRejection(&statev1.Commit{Subject: named, UnchargedPatientSet: makeSet(patient.MakeIndex(1, 0))}, apierror.InvalidArgument,
		"index 16777216")

	// Policy 1 was denied and policy 2 is newer than the reservation, so neither is charged.
	outcome := group.mustApply(
		&statev1.Commit{Subject: named, CostUnits: []uint64{7, 5, 5}, StagedUnchargedPatientSet: group.stage(string(makeSet(2)))}).Outcome
	if outcome.NamedCount != 3 || outcome.AdmittedCount != 2 || outcome.ChargedCount != 1 || group.countStoredChunks() != 0 {
		t.Errorf("outcome is %v with %d stored chunks, expected 3 named, 2 admitted, 1 charged and no chunks",
			outcome, group.countStoredChunks())
	}
	for shard, expected := range []*statev1.ShardDecision{{CostUnits: []uint64{7, 0}, UnchargedPatientSet: makeSet(2)}, {}} {
		if decisions := group.GetSettlement(uint32(shard), 0).GetDecisions(); len(decisions) != 1 || !proto.Equal(decisions[0], expected) {
			t.Errorf("shard %d is sent %v, expected %v", shard, decisions, expected)
		}
	}
}

func TestFinalAdmitFixesTheAdmittedSet(t *testing.T) {
	group := newTestGroup(t)
	named := group.reserveTransaction("key")
	late := &statev1.Admit{
		Subject:  named,
		Admitted: []*statev1.ShardPatients{{Shard: 1, PatientSet: makeSet(patient.MakeIndex(1, 0))}},
		Final:    true,
	}
	if result := group.mustApply(late); len(result.Reservation.Admitted) != 1 || result.Outcome.AdmittedCount != 2 ||
		result.Outcome.NamedCount != 3 {
		t.Errorf("the second Admit returned %v, expected the first answer", result)
	}
}

func TestRetryAfterCollectionIsUnambiguous(t *testing.T) {
	group := newTestGroup(t)
	named := group.reserveTransaction("key")
	commit := &statev1.Commit{Subject: named, RequestDigest: []byte("commit")}
	first := group.mustApply(commit).Outcome
	group.mustApply(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Shard: 0, Cursor: 1}, {Shard: 1, Cursor: 1}}})
	group.mustApply(&statev1.AdvanceClock{NowMs: 1 << 40})

	open, _ := makeOpenTransaction("key")
	for _, retry := range []proto.Message{open, commit} {
		if result := group.mustApply(retry); !proto.Equal(result.Outcome, first) || result.Reservation != nil {
			t.Errorf("%T returned %v, expected the first outcome and no reservation", retry, result)
		}
	}
	if settle := group.GetSettlement(0, 0); settle != nil {
		t.Errorf("the retries queued %v", settle)
	}
	open.RequestDigest = []byte("other")
	group.expectRejection(open, apierror.Conflict, `key "key"`)
	group.expectRejection(&statev1.Commit{Subject: named, RequestDigest: []byte("other")}, apierror.Conflict, "different request")

	open.Id = &pomonav1.TransactionID{Hospital: "north", Key: "key"}
	if state := group.mustApply(open).Outcome.State; state != stateOpen {
		t.Errorf("another hospital's transaction with the same key is %v, expected open", state)
	}
}

func TestFloorStopsAtTheLowestUndecidedTransaction(t *testing.T) {
	group := newTestGroup(t)
	subjects := []*statev1.Subject{group.reserveTransaction("a"), group.reserveTransaction("b"), group.reserveTransaction("c")}
	for _, step := range []struct{ sequence, expectedFloor uint64 }{{1, 0}, {0, 2}, {2, 3}} {
		group.mustApply(&statev1.Abort{Subject: subjects[step.sequence]})
		if floor := group.GetSettlement(0, 0).FloorSequence; floor != step.expectedFloor {
			t.Errorf("the floor is %d after deciding %d, expected %d", floor, step.sequence, step.expectedFloor)
		}
	}
	group.expectRejection(&statev1.ConfirmSettlement{Cursors: []*statev1.ShardCursor{{Cursor: 4}}}, apierror.InvalidArgument, "cursor 4")
}

func TestShardWithFullQueueIsLeftOut(t *testing.T) {
	group := newTestGroup(t)
	group.queues[1].decisions = make([]*statev1.ShardDecision, MaxQueueLength)
	open, _ := makeOpenTransaction("key")
	if shards := group.openTransaction(open).Reservation.Shards; len(shards) != 1 || shards[0] != 0 {
		t.Errorf("shards are %v, expected only shard 0", shards)
	}
}

func TestHistoryIsChainedByHash(t *testing.T) {
	group := newTestGroup(t)
	var previousHash []byte
	for position, key := range []string{"a", "b", "c"} {
		group.mustApply(&statev1.Commit{Subject: group.reserveTransaction(key)})
		encoded := group.mustGet(statestore.AppendIntegerKey([]byte{historyPrefix}, uint64(position)))
		if record := mustUnmarshal(t, encoded, &pomonav1.AuditRecord{}); !bytes.Equal(record.PreviousSha256, previousHash) ||
			record.Outcome.GetTransaction().Key != key {
			t.Errorf("record %d is %v, expected key %q after hash %x", position, record, key, previousHash)
		}
		hash := sha256.Sum256(encoded)
		previousHash = hash[:]
	}
}

func FuzzApply(f *testing.F) {
	open, named := makeOpenTransaction("key")
	attempt := &pomonav1.AttemptID{Study: testStudy, Round: 1, Attempt: 1}
	for _, operation := range []proto.Message{
		open, makeAdmit(named), makeOpenAttempt(1, 2), makeRenewal(2, 0), &statev1.AdvanceClock{NowMs: 1 << 20},
		&statev1.Commit{Subject: named, UnchargedPatientSet: makeSet(1)}, &statev1.Abort{Subject: named},
		&statev1.ReleaseModel{Attempt: attempt}, &statev1.FailRound{Attempt: attempt},
		&statev1.StageChunk{Blob: &statev1.Blob{Id: 1, SizeBytes: 1}, Data: []byte{1}},
	} {
		f.Add(statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		group := newStudyGroup(t, 5)
		group.commitRound(1)
		group.reserveTransaction("key")
		group.Query(encoded)
		group.Apply(encoded)
		group.mustApply(&statev1.AdvanceClock{NowMs: 1 << 40})
		if state := group.query(MakeAttemptSubject(attempt)).Outcome.GetState(); !IsCharged(state) {
			t.Errorf("the committed round is now %v", state)
		}
		if result := group.query(&pomonav1.GetModelRequest{Study: testStudy, IncludeSurvivors: true}); result.Error != nil {
			t.Errorf("the latest model is unreadable: %v", result.Error)
		}
	})
}

func TestCommandWithInvalidUTF8IsMalformed(t *testing.T) {
	for _, id := range []*pomonav1.TransactionID{{Key: "\xff"}, {Hospital: "\xff", Key: "key"}} {
		open, _ := makeOpenTransaction("key")
		open.Id = id
		encoded := protocodec.MustMarshal(
			&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_OpenTransaction{OpenTransaction: open}})
		if result := newTestGroup(t).Apply(encoded); !bytes.Contains(result, []byte("malformed")) {
			t.Errorf("result is %q, expected a rejection as malformed", result)
		}
	}
}

func TestSampledTransactionChargesEveryAdmittedPatient(t *testing.T) {
	for _, testCase := range []struct {
		version                            uint32
		isReservedSampled, isCommitSampled bool
		isRefused                          bool
	}{{3, true, false, true}, {3, false, true, true}, {3, false, false, false}, {2, true, true, false}} {
		group := newTestGroup(t)
		versioned.WriteVersion(group.store, testCase.version)
		open, named := makeOpenTransaction("key")
		open.Sampled = testCase.isReservedSampled
		group.mustApply(open)
		group.mustApply(makeAdmit(named))
		commit, expectedCount := &statev1.Commit{Subject: named, Sampled: testCase.isCommitSampled, UnchargedPatientSet: makeSet(1)}, uint64(1)
		if testCase.isRefused {
			group.expectRejection(commit, apierror.InvalidArgument, "sampled or not")
			commit.UnchargedPatientSet, expectedCount = nil, 2
		}
		if count := group.mustApply(commit).Outcome.ChargedCount; count != expectedCount {
			t.Errorf("%+v: charged_count is %d, expected %d", testCase, count, expectedCount)
		}
	}
}
