package coordinator

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// admittingShards has a real decision group, and shards that admit every patient until isDown is set.
type admittingShards struct {
	nodeEnvironment
	group  *decision.Group
	isDown bool
}

func (ledger *admittingShards) RunCalls(_ context.Context, calls []router.Call) {
	for index, call := range calls {
		command, isForShard := call.Request.(*statev1.ShardCommand)
		switch {
		case !isForShard:
			if calls[index].Err = proto.Unmarshal(ledger.group.Apply(statestore.Marshal(call.Request)), call.Result); calls[index].Err == nil {
				calls[index].Err = apierror.FromDetail(call.Result.GetError())
			}
		case ledger.isDown:
			calls[index].Err = apierror.New(apierror.Unavailable, "the shard is down")
		default:
			getShardResult(call).AdmittedPatientSet = command.GetReserve().PatientSet
		}
	}
}

var (
	singleLayout = sharding.Layout{ShardCount: 1, DecisionGroupCount: 1}
	firstGroupID = sharding.MakeDecisionGroupID(0)
)

func reserveTwoPatients(ctx context.Context, protocol *Protocol, key string) (*Reservation, error) {
	open := &statev1.OpenTransaction{Id: &pomonav1.TransactionID{Key: key}, CostUnits: []uint64{1}, Shards: []uint32{0}, TimeoutMs: 1000}
	cohort := &Cohort{PatientsByShard: map[uint32]patient.PackedSet{0: patient.PackSet(patient.NewSet(1, 2))}, NamedCount: 2}
	return protocol.ReserveTransaction(ctx, firstGroupID, open, cohort)
}

// startBusyCoordinator returns a coordinator that has just answered the reservations of subjects.
func startBusyCoordinator(t *testing.T) (ledger *admittingShards, busy *Protocol, subjects []*statev1.Subject) {
	ledger = &admittingShards{group: testutil.Must(decision.Open(0, statestore.MemoryStore{}))}
	busy = NewProtocol(ledger, singleLayout)
	for _, key := range []string{"a", "b", "c", "d", "e"} {
		subjects = append(subjects, decision.MakeSubject(testutil.Must(reserveTwoPatients(t.Context(), busy, key)).Outcome))
	}
	return ledger, busy, subjects
}

func TestInterruptedReservationLogsNoUnadmittedPatient(t *testing.T) {
	ledger, busy, _ := startBusyCoordinator(t)
	ledger.isDown = true
	if _, err := reserveTwoPatients(t.Context(), busy, "interrupted"); !apierror.IsRetryable(err) {
		t.Fatalf("error is %v, expected a retryable one", err)
	}
	abort := &statev1.Abort{Subject: decision.MakeTransactionSubject(&pomonav1.TransactionID{Key: "interrupted"})}
	command := &statev1.DecisionCommand{Operation: &statev1.DecisionCommand_Abort{Abort: abort}}
	if outcome := testutil.Must(busy.proposeDecision(t.Context(), firstGroupID, command)).Outcome; outcome.AdmittedCount != 0 {
		t.Errorf("outcome is %v, expected admitted_count 0", outcome)
	}
}

func TestAnsweredReservationCommitsWithoutItsCoordinatorAndShards(t *testing.T) {
	ledger, _, subjects := startBusyCoordinator(t)
	ledger.isDown = true
	for _, subject := range subjects {
		outcome, err := NewProtocol(ledger, singleLayout).Commit(t.Context(), firstGroupID, &Staging{}, &statev1.Commit{Subject: subject})
		if err != nil || outcome.GetChargedCount() != 2 {
			t.Errorf("commit of %v gave %v with error %v, expected charged_count 2", subject, outcome, err)
		}
	}
}
