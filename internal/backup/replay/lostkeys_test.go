package replay_test

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const smallCostUnits = 10

func makeOpening(key string) *statev1.OpenTransaction {
	return &statev1.OpenTransaction{
		Id: &pomonav1.TransactionID{Hospital: "north", Key: key}, CostUnits: []uint64{smallCostUnits}, Shards: []uint32{0}, TimeoutMs: 1000,
	}
}

// reserveBeforeOpening takes the hold of a small transaction, and returns the command that follows it.
func (ledger *testLedger) reserveBeforeOpening(key string, sequence uint64) *statev1.OpenTransaction {
	opening, batch, patientSet := makeOpening(key), &statev1.ReserveBatch{}, patient.EncodeSet(patient.NewSet(patient.MakeIndex(0, 0)))
	budget.AppendToBatch(batch, &statev1.Reserve{
		Id: &statev1.HoldID{Sequence: sequence}, CostUnits: opening.CostUnits, PatientSet: patientSet,
		TransactionDigest: decision.HashTransactionID(opening.Id),
	})
	ledger.applyToShard(0, batch)
	opening.Granted = &statev1.GrantedOpening{
		Sequence: sequence, Admit: &statev1.Admit{Admitted: []*statev1.ShardPatients{{PatientSet: patientSet}}, Final: true},
	}
	return opening
}

func (ledger *testLedger) chargeSmallTransaction(key string, sequence uint64) {
	opening := ledger.reserveBeforeOpening(key, sequence)
	ledger.decide(opening)
	ledger.decide(&statev1.Commit{Subject: decision.MakeTransactionSubject(opening.Id)})
	ledger.settleHolds(0)
}

// retryOpening returns the result of a caller's retry.
func (ledger *testLedger) retryOpening(key string) *statev1.DecisionResult {
	answer := &statev1.DecisionResult{}
	testutil.RequireNoError(ledger.t, proto.Unmarshal(ledger.applyOperation(decisionID, &statev1.DecisionCommand{}, makeOpening(key)), answer))
	return answer
}

func isRefusedAsLost(answer *statev1.DecisionResult) bool {
	return answer.Error.GetReason() == apierror.Stale && strings.Contains(answer.Error.Message, restorerecord.UnknownOutcomeReason)
}

func TestKeyThatOnlyAShardHasArchivedIsNotChargedAgain(t *testing.T) {
	lost := newLedger(t)
	beforeGrant := lost.getCut()
	sequence := lost.decide(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2}).Grant.FirstSequence
	granted := lost.getCut()
	opening := lost.reserveBeforeOpening("in-flight", sequence)
	held := lost.getCut()
	lost.decide(opening)
	lost.decide(&statev1.Commit{Subject: decision.MakeTransactionSubject(opening.Id)})
	lost.settleHolds(0)
	settled := lost.getCut()

	for name, lengths := range map[string]cut{
		"hold":                       held,
		"hold, and no grant":         held.replaceEnd(decisionID, beforeGrant),
		"settled hold":               settled.replaceEnd(decisionID, granted),
		"settled hold, and no grant": settled.replaceEnd(decisionID, beforeGrant),
	} {
		t.Run(name, func(t *testing.T) {
			lost.t = t
			restored := lost
			for restoreCount := uint64(1); restoreCount <= 2; restoreCount++ {
				restored, _ = restored.restore(lengths)
				if units := restored.getUsedUnits(0, 0); units != smallCostUnits+restoreCount*shareUnits {
					t.Errorf("the patient has used %d units after restore %d, expected %d and its shares", units, restoreCount, smallCostUnits)
				}
				if answer := restored.retryOpening("in-flight"); !isRefusedAsLost(answer) {
					t.Errorf("the retry after restore %d gave {%v}, expected it to be refused", restoreCount, answer)
				}
				lengths = restored.getCut()
			}
			restored.checkContinues()
		})
	}

	lost.t = t
	restored, _ := lost.restore(granted)
	if answer := restored.retryOpening("in-flight"); answer.Reservation == nil {
		t.Errorf("the retry of a key that no log has gave {%v}, expected a new transaction", answer)
	}
	restored, _ = lost.restore(settled)
	if answer := restored.retryOpening("in-flight"); answer.Outcome.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
		t.Errorf("the retry of an archived key gave {%v}, expected its commit", answer)
	}
}

// The shard's snapshot follows the settlement, so no replayed command has the hold.
func TestKeyThatIsChargedInAShardsSnapshotIsNotChargedAgain(t *testing.T) {
	lost := newLedger(t)
	firstSequence := lost.decide(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2}).Grant.FirstSequence
	keys := []string{"archived", "first", "second"}
	var archived cut
	for position, key := range keys {
		opening := lost.reserveBeforeOpening(key, firstSequence+uint64(position))
		lost.decide(opening)
		lost.decide(&statev1.Commit{Subject: decision.MakeTransactionSubject(opening.Id)})
		settle := lost.queryDecisions(&statev1.GetSettlements{Cursors: []*statev1.ShardCursor{{}}}).Settlements[0].Settle
		settle.ArchivedPosition = new(uint64(min(position, 1)))
		if lost.applyToShard(0, settle); position == 0 {
			archived = lost.getCut()
		}
	}
	snapshot := lost.snapshots[shardIDs[0]]
	machine := testutil.Must(machines.Open(shardIDs[0], snapshot, func(err error) { panic(err) }))
	for _, command := range lost.logs[shardIDs[0]] {
		machine.Apply(command)
	}
	machine.Flush()
	archived[shardIDs[0]] = 0

	restored, _ := lost.restore(archived)
	for position, key := range keys {
		if answer := restored.retryOpening(key); answer.Reservation != nil || isRefusedAsLost(answer) != (position > 0) {
			t.Errorf("the retry of key %q gave {%v}, expected its commit if that was archived, and otherwise a refusal", key, answer)
		}
	}
	countRows := func(store statestore.Reader) int { return len(statestore.ListPrefixes(store, []byte("k"), 9)) }
	if before, after := countRows(snapshot), countRows(restored.snapshots[shardIDs[0]]); before != 2 || after != 0 {
		t.Errorf("the shard has %d rows of keys before the restore and %d after it, expected the 2 unarchived ones and none", before, after)
	}
}

// The hold of a rejected opening is released, so its key has no charge.
func TestKeyWhoseHoldWasReleasedUnopenedStaysNew(t *testing.T) {
	lost := newLedger(t)
	sequence := lost.decide(&statev1.GrantSequences{SequenceCount: 8, ShardCount: 2}).Grant.FirstSequence
	opening := lost.reserveBeforeOpening("rejected", sequence)
	opening.TimeoutMs = 0
	lost.applyOperation(decisionID, &statev1.DecisionCommand{}, opening)
	restored, _ := lost.restore(lost.getCut())
	if answer, units := restored.retryOpening("rejected"), restored.getUsedUnits(0, 0); answer.Reservation == nil || units != shareUnits {
		t.Errorf("the retry gave {%v} and the patient has used %d units, expected a new transaction and only the share", answer, units)
	}
}

func TestLongReplayKeepsEveryLostKey(t *testing.T) {
	const transactionCount, archivedCount = 3000, 500
	lost := newLedger(t)
	firstSequence := lost.decide(&statev1.GrantSequences{SequenceCount: transactionCount, ShardCount: 2}).Grant.FirstSequence
	var archived cut
	for index := range uint64(transactionCount) {
		if index == archivedCount {
			archived = lost.getCut()
		}
		lost.chargeSmallTransaction(fmt.Sprint("key-", index), firstSequence+index)
	}
	lost.replaysDecisionsFirst = true
	restored, _ := lost.restore(lost.getCut().replaceEnd(decisionID, archived))
	for index := range transactionCount {
		if answer := restored.retryOpening(fmt.Sprint("key-", index)); answer.Reservation != nil || isRefusedAsLost(answer) != (index >= archivedCount) {
			t.Fatalf("the retry of key %d gave {%v}, expected a refusal exactly from key %d on", index, answer, archivedCount)
		}
	}
}
