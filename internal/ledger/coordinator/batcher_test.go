package coordinator

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const batchShardCount, batchSlotCount = 16, 1000

// batchLedger is the environment of a batcher, with real shards and one real decision group.
type batchLedger struct {
	nodeEnvironment
	batcher *Batcher
	group   *decision.Group

	mutex    sync.Mutex // guards the fields below
	machines map[sharding.GroupID]statestore.StateMachine
	// silentShard, unless it is zero, answers only with a timeout.
	silentShard  sharding.GroupID
	commandCount int
}

func newBatchLedger() *batchLedger {
	ledger := &batchLedger{machines: map[sharding.GroupID]statestore.StateMachine{}}
	newStore := func() statestore.Store {
		store := statestore.MemoryStore{}
		versioned.WriteVersion(store, clusterversion.Fourth)
		return store
	}
	ledger.group = testutil.Must(decision.Open(0, newStore()))
	ledger.machines[firstGroupID] = ledger.group
	ledger.applyCall(new(makeDecisionCall(firstGroupID, &statev1.DecisionCommand{
		Operation: &statev1.DecisionCommand_SetSaltKey{SetSaltKey: &statev1.SetSaltKey{Key: make([]byte, decision.SaltKeySize)}},
	})))
	for shard := range uint32(batchShardCount) {
		id := sharding.MakeShardID(shard)
		ledger.machines[id] = testutil.Must(budget.Open(shard, newStore()))
		enroll := &statev1.Enroll{Policy: &pomonav1.Policy{CapacityUnits: 1 << 40}, TokenDigests: make([]byte, batchSlotCount*patient.DigestSize)}
		for slot := range batchSlotCount {
			binary.BigEndian.PutUint64(enroll.TokenDigests[slot*patient.DigestSize:], uint64(slot+1)*0x9e3779b97f4a7c15)
		}
		ledger.applyCall(&router.Call{
			GroupID: id, Request: &statev1.ShardCommand{Operation: &statev1.ShardCommand_Enroll{Enroll: enroll}}, Result: &statev1.ShardResult{},
		})
	}
	ledger.batcher = NewBatcher(NewProtocol(ledger, sharding.Layout{ShardCount: batchShardCount, DecisionGroupCount: 1}), ledger)
	return ledger
}

func (ledger *batchLedger) applyCall(call *router.Call) {
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	ledger.commandCount++
	if call.Err = protocodec.UnmarshalUnchecked(ledger.machines[call.GroupID].Apply(protocodec.MustMarshal(call.Request)), call.Result); call.Err == nil {
		call.Err = apierror.FromDetail(call.Result.GetError())
	}
}

func (ledger *batchLedger) RunCalls(_ context.Context, calls []router.Call) {
	for index := range calls {
		ledger.applyCall(&calls[index])
	}
}

func (ledger *batchLedger) AddTask(task func()) { time.AfterFunc(time.Millisecond, task) }

func (*batchLedger) StartPacedCalls() {}

func (ledger *batchLedger) StartCalls(calls []router.Call, done func(index int)) {
	for index := range calls {
		if calls[index].GroupID == ledger.silentShard {
			calls[index].Err = apierror.New(apierror.Unavailable, "the shard did not answer")
			time.AfterFunc(calls[index].Timeout, func() { done(index) })
			continue
		}
		ledger.applyCall(&calls[index])
		done(index)
	}
}

func (ledger *batchLedger) reservePatients(key string, indexes ...patient.Index) (*Reservation, error) {
	named := patient.PackSet(patient.NewSet(indexes...))
	cohort := &Cohort{PatientsByShard: maps.Collect(named.SplitByShard()), NamedCount: named.CountMembers()}
	return ledger.batcher.ReserveTransaction(context.Background(), firstGroupID, &statev1.OpenTransaction{
		Id: &pomonav1.TransactionID{Key: key}, CostUnits: []uint64{1}, Shards: slices.Sorted(maps.Keys(cohort.PatientsByShard)),
		TimeoutMs: decision.MaxTransactionTimeoutMs, RequestDigest: make([]byte, 32), Actor: "operator/admin",
	}, cohort, 0)
}

func TestBatchSharesCommandsAndWaitsOnlyForOwnShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := newBatchLedger()
		for number := range minDemand {
			testutil.Must(ledger.reservePatients(fmt.Sprint("first-", number), 0))
		}
		ledger.silentShard, ledger.commandCount = sharding.MakeShardID(2), 0
		first, second, silent := patient.MakeIndex(0, 1), patient.MakeIndex(1, 1), patient.MakeIndex(2, 1)
		var running sync.WaitGroup
		for number, indexes := range [][]patient.Index{{first, second}, {first, second}, {first, silent}} {
			running.Go(func() {
				startTime := time.Now()
				reservation := testutil.Must(ledger.reservePatients(fmt.Sprint(number), indexes...))
				needsSilentShard, hasWaited := indexes[1] == silent, time.Since(startTime) >= TransactionShardTimeout
				if hasWaited != needsSilentShard || (len(reservation.UnavailableShards) > 0) != needsSilentShard ||
					(reservation.Outcome.AdmittedCount == 1) != needsSilentShard {
					t.Errorf("patients %#x have %+v after %v", indexes, reservation, time.Since(startTime))
				}
			})
		}
		running.Wait()
		if expected := 2 + 3; ledger.commandCount != expected {
			t.Errorf("%d commands were applied, expected %d: one for each shard that answers, and each opening", ledger.commandCount, expected)
		}
	})
}

// BenchmarkSmallTransactions covers the coordinator and one replica of each group, in batches of 20 transactions.
func BenchmarkSmallTransactions(b *testing.B) {
	for _, patientCount := range []int{4, 20} {
		b.Run(fmt.Sprint(patientCount, "_patients"), func(b *testing.B) {
			ledger, cursors := newBatchLedger(), make([]*statev1.ShardCursor, batchShardCount)
			b.ReportAllocs()
			for firstNumber := 0; firstNumber < b.N; firstNumber += 20 {
				var running sync.WaitGroup
				for number := firstNumber; number < firstNumber+20; number++ {
					running.Go(func() {
						indexes := make([]patient.Index, patientCount)
						for offset := range indexes {
							indexes[offset] = patient.MakeIndex(rand.Uint32N(batchShardCount), rand.Uint32N(batchSlotCount))
						}
						reservation := testutil.Must(ledger.reservePatients(fmt.Sprint(number), indexes...))
						commit := &statev1.Commit{Subject: decision.MakeSubject(reservation.Outcome), RequestDigest: make([]byte, 32)}
						testutil.Must(ledger.batcher.protocol.Commit(b.Context(), firstGroupID, &Staging{}, commit))
					})
				}
				if running.Wait(); firstNumber%60 > 0 {
					continue
				}
				for shard := range uint32(batchShardCount) {
					result := &statev1.ShardResult{Cursor: cursors[shard].GetCursor()}
					if settle := ledger.group.GetSettlement(shard, result.Cursor); settle != nil {
						command := &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: settle}}
						ledger.applyCall(&router.Call{GroupID: sharding.MakeShardID(shard), Request: command, Result: result})
					}
					cursors[shard] = &statev1.ShardCursor{Shard: shard, Cursor: result.Cursor}
				}
				confirmation := &statev1.DecisionCommand_ConfirmSettlement{ConfirmSettlement: &statev1.ConfirmSettlement{Cursors: cursors}}
				ledger.applyCall(new(makeDecisionCall(firstGroupID, &statev1.DecisionCommand{Operation: confirmation})))
			}
		})
	}
}
