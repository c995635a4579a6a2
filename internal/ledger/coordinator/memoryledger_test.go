package coordinator

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/archive/history"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/catalog"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const (
	memoryShardCount = 3
	// unitsPerPercent is about a hundredth of the capacity of each of memoryPolicies.
	unitsPerPercent = 60_000_000_000_000
)

// memoryPolicies have one epsilon and delta, and ascending orders.
var memoryPolicies = []*pomonav1.Policy{makePolicy(0, 8, 4), makePolicy(1, 8, 8), makePolicy(2, 8, 16)}

func makePolicy(id uint32, epsilon float64, order uint32) *pomonav1.Policy {
	capacityUnits := testutil.Must(accounting.ComputeCapacityUnits(epsilon, 1e-6, int(order)))
	return &pomonav1.Policy{Id: id, Epsilon: epsilon, Delta: 1e-6, Order: order, CapacityUnits: capacityUnits}
}

// memoryLedger is an [Environment] with real shards and a real catalog. Of the decision groups it has only holdResolution
// and the access logs, whose pages have one record, and take more than half of accessScanDuration each.
type memoryLedger struct {
	*Coordinator
	t *testing.T

	mutex      sync.Mutex // guards the fields below
	stores     [memoryShardCount]statestore.MemoryStore
	machines   map[sharding.GroupID]statestore.StateMachine
	accessLogs [2][]*pomonav1.AccessRecord
	time       time.Time
	// commands has every command that a coordinator proposed.
	commands []router.Call
	// callsUntilFailure is the number of calls that succeed, or negative. The first that fails is still applied.
	callsUntilFailure int
	isFailing         bool
	transactionCount  uint64
	// holdResolution answers every query for a hold. If it is nil, the state of each hold is unknown.
	holdResolution *statev1.HoldResolution
	// isLogLost makes the access logs unreadable.
	isLogLost bool
}

func newMemoryLedger(t *testing.T, version uint32) *memoryLedger {
	ledger := &memoryLedger{t: t, callsUntilFailure: -1, machines: map[sharding.GroupID]statestore.StateMachine{
		sharding.Catalog: testutil.Must(catalog.Open(statestore.MemoryStore{})),
	}}
	layout := sharding.Layout{ShardCount: memoryShardCount, DecisionGroupCount: len(ledger.accessLogs)}
	ledger.Coordinator = &Coordinator{Protocol: NewProtocol(ledger, layout)}
	for shard := range ledger.stores {
		ledger.stores[shard] = statestore.MemoryStore{}
	}
	ledger.enterVersion(version)
	ledger.restartShards()
	return ledger
}

func (ledger *memoryLedger) enterVersion(version uint32) {
	for _, store := range ledger.stores {
		versioned.WriteVersion(store, version)
	}
}

func (ledger *memoryLedger) restartShards() {
	for shard, store := range ledger.stores {
		id := sharding.MakeShardID(uint32(shard))
		if machine := ledger.machines[id]; machine != nil {
			machine.Flush()
		}
		ledger.machines[id] = testutil.Must(budget.Open(uint32(shard), store))
	}
}

func (ledger *memoryLedger) GetTime() time.Time { return ledger.time }

func (ledger *memoryLedger) ScheduleTask(time.Duration, func(context.Context)) {
	ledger.t.Error("ScheduleTask was called, expected no background task")
}

func (ledger *memoryLedger) RunCalls(_ context.Context, calls []router.Call) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for index := range calls {
		call := &calls[index]
		if !ledger.isFailing {
			call.Err = ledger.executeCall(*call)
			ledger.isFailing = ledger.callsUntilFailure == 0
			ledger.callsUntilFailure--
		}
		if ledger.isFailing {
			call.Err = apierror.New(apierror.Unavailable, "the call is interrupted")
		}
	}
}

func (ledger *memoryLedger) executeCall(call router.Call) error {
	machine, request := ledger.machines[call.GroupID], statestore.Marshal(call.Request)
	var result []byte
	switch {
	case machine == nil && ledger.isLogLost && call.Request.(*statev1.DecisionQuery).GetListAccessRecords() != nil:
		if !call.Request.(*statev1.DecisionQuery).GetListAccessRecords().SkipsLost {
			return errors.Join(apierror.New(apierror.Unavailable, "the segment is missing"), history.ErrLost)
		}
	case machine == nil:
		result = statestore.Marshal(ledger.queryDecisionGroup(call.GroupID.GetIndex(), call.Request.(*statev1.DecisionQuery)))
	case call.IsQuery:
		result = machine.Query(request)
	default:
		ledger.commands, result = append(ledger.commands, call), machine.Apply(request)
	}
	testutil.RequireNoError(ledger.t, proto.Unmarshal(result, call.Result))
	return apierror.FromDetail(call.Result.GetError())
}

func (ledger *memoryLedger) queryDecisionGroup(group uint32, query *statev1.DecisionQuery) *statev1.DecisionResult {
	if holds := query.GetResolveHolds(); holds != nil {
		return &statev1.DecisionResult{Resolutions: slices.Repeat([]*statev1.HoldResolution{ledger.holdResolution}, len(holds.Sequences))}
	}
	if query.GetGetStatistics() != nil {
		return &statev1.DecisionResult{DecisionGroupCount: uint32(len(ledger.accessLogs))}
	}
	ledger.time = ledger.time.Add(accessScanDuration * 2 / 3)
	page, records, position := accesslog.Page{Query: query.GetListAccessRecords()}, ledger.accessLogs[group], 0
	if cursor := page.Query.Cursor; len(cursor) > 0 {
		position = int(binary.BigEndian.Uint64(cursor))
	}
	if position < len(records) && page.SelectRecord(records[position].PatientSet) {
		page.Response.Records = records[position : position+1]
	}
	if position+1 < len(records) {
		if page.Response.NextCursor = binary.BigEndian.AppendUint64(nil, uint64(position+1)); position == 0 {
			page.Response.EndCursor = binary.BigEndian.AppendUint64(nil, uint64(len(records)))
		}
	}
	return &statev1.DecisionResult{AccessRecords: &page.Response}
}

// interruptCalls runs operation, in which all calls fail after the first callCount.
func (ledger *memoryLedger) interruptCalls(callCount int, operation func()) {
	ledger.callsUntilFailure = callCount
	operation()
	ledger.callsUntilFailure, ledger.isFailing = -1, false
}

func makeToken(number int) (token patient.Token) {
	binary.BigEndian.PutUint64(token[:], uint64(number)+1)
	return token
}

func makeTokenDigest(number int) []byte {
	digest := makeToken(number).GetDigest()
	return digest[:]
}

func (ledger *memoryLedger) enrollToken(
	hospital string, policy *pomonav1.Policy, number int, priorSpendUnits uint64,
) (*pomonav1.EnrollPatientsResponse, error) {
	requestID, tokens := uint64(len(ledger.commands)+1), []patient.Token{makeToken(number)}
	return ledger.EnrollTokens(ledger.t.Context(), Enrollment{
		RequestID: requestID, Hospital: hospital, Policy: policy, Tokens: tokens, PriorSpendUnits: []uint64{priorSpendUnits},
	})
}

// importFile enrolls tokens at hospital "north" with highPolicy.
func (ledger *memoryLedger) importFile(requestID uint64, tokens []patient.Token, priorSpendUnits []uint64) *pomonav1.EnrollPatientsResponse {
	enrollment := Enrollment{RequestID: requestID, Hospital: "north", Policy: highPolicy, Tokens: tokens, PriorSpendUnits: priorSpendUnits}
	return testutil.Must(ledger.EnrollTokens(ledger.t.Context(), enrollment))
}

func (ledger *memoryLedger) readBudget(number int) *pomonav1.GetBudgetResponse {
	return testutil.Must(ledger.ReadBudget(ledger.t.Context(), "", makeToken(number), true))
}

func (ledger *memoryLedger) makeMerge(kept, duplicate int) Merge {
	caller := &statev1.Caller{Actor: "operator", TimeUnixNs: int64(len(ledger.commands))}
	return Merge{KeptDigest: makeTokenDigest(kept), DuplicateDigest: makeTokenDigest(duplicate), Caller: caller}
}

// finishMerge repeats merge as the client does, and returns the number of calls.
func (ledger *memoryLedger) finishMerge(merge Merge) (callCount int, err error) {
	for isFinished := false; !isFinished && err == nil; callCount++ {
		if isFinished, err = ledger.MergePatients(ledger.t.Context(), merge); callCount > 1000 {
			ledger.t.Fatalf("the merge is unfinished after %d calls", callCount)
		}
	}
	return callCount, err
}

func (ledger *memoryLedger) callShard(shard uint32, request proto.Message) *statev1.ShardResult {
	_, isQuery := request.(*statev1.ShardQuery)
	result := &statev1.ShardResult{}
	call := router.Call{GroupID: sharding.MakeShardID(shard), IsQuery: isQuery, Request: request, Result: result}
	testutil.RequireNoError(ledger.t, ledger.executeCall(call))
	return result
}

func (ledger *memoryLedger) getIndex(number int) patient.Index {
	digest := makeTokenDigest(number)
	query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_GetBalance{GetBalance: &statev1.GetBalance{TokenDigest: digest}}}
	return ledger.callShard(ledger.findShard(digest), query).Balance.PatientIndex
}

// chargeTokens commits a direct transaction, and returns the numbers that it admitted.
func (ledger *memoryLedger) chargeTokens(units uint64, isSampled bool, numbers ...int) (admittedNumbers []int) {
	named, admitted, sequence := patient.NewSet(), patient.NewSet(), ledger.transactionCount
	for _, number := range numbers {
		named.Add(ledger.getIndex(number))
	}
	costUnits := slices.Repeat([]uint64{units}, len(memoryPolicies))
	var chargedUnits [memoryShardCount][]uint64
	for shard, patients := range patient.PackSet(named).SplitByShard() {
		reserve := &statev1.Reserve{Id: &statev1.HoldID{Sequence: sequence}, CostUnits: costUnits, PatientSet: patients.Encode()}
		result := ledger.callShard(shard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_Reserve{Reserve: reserve}})
		admitted.Or(patient.OpenPackedSet(result.AdmittedPatientSet).Unpack())
		if len(result.AdmittedPatientSet) > 0 {
			chargedUnits[shard] = costUnits
		}
	}
	for shard := range uint32(memoryShardCount) {
		decision := &statev1.ShardDecision{Sequence: sequence, CostUnits: chargedUnits[shard]}
		settle := &statev1.Settle{FirstPosition: sequence, Decisions: []*statev1.ShardDecision{decision}}
		ledger.callShard(shard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: settle}})
	}
	ledger.transactionCount++
	log := &ledger.accessLogs[sequence%uint64(len(ledger.accessLogs))]
	*log = append(*log, &pomonav1.AccessRecord{
		Actor: "north", PatientSet: patient.EncodeSet(admitted), Sampled: isSampled, Transaction: &pomonav1.Outcome{
			State: pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, CostUnits: costUnits, ChargedCount: admitted.GetCardinality(),
		},
	})
	return slices.DeleteFunc(slices.Clone(numbers), func(number int) bool { return !admitted.Contains(ledger.getIndex(number)) })
}

// countAccessRecords counts the shards' records of kind that name the token.
func (ledger *memoryLedger) countAccessRecords(kind pomonav1.AccessKind, number int) (recordCount int) {
	listing := &statev1.ListAccessRecords{PatientIndex: new(ledger.getIndex(number))}
	for shard := range uint32(memoryShardCount) {
		query := &statev1.ShardQuery{Operation: &statev1.ShardQuery_ListAccessRecords{ListAccessRecords: listing}}
		for _, record := range ledger.callShard(shard, query).AccessRecords.Records {
			if record.Kind == kind {
				recordCount++
			}
		}
	}
	return recordCount
}
