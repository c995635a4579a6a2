package coordinator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// maxReserveBatchBytes keeps a ReserveBatch of small transactions within one datagram.
const maxReserveBatchBytes = 12 << 10

// BatchEnvironment is what a [Batcher] uses beside its protocol's [Environment].
type BatchEnvironment interface {
	// AddTask calls task at once, or after a delay in which other transactions can join a batch.
	AddTask(task func())
	// StartPacedCalls ends the wait of the calls with [router.WithPacing].
	StartPacedCalls()
	// StartCalls is [router.Router.StartCalls].
	StartCalls(calls []router.Call, done func(index int))
	// RunAndWait calls start, and blocks until start's argument has been called.
	RunAndWait(ctx context.Context, start func(done func()))
}

// Batcher reserves small direct transactions in two commits, with one command to each shard for all that arrive
// together. It needs cluster version 4. It is safe for concurrent use, and like a [Protocol] it starts no goroutine.
type Batcher struct {
	protocol    *Protocol
	environment BatchEnvironment
	// pools is indexed by decision group.
	pools []sequencePool

	mutex sync.Mutex // guards queued
	// A call of sendBatches is due whenever queued is not empty.
	queued []*queuedReserve
}

// NewBatcher returns the batcher of one process.
func NewBatcher(protocol *Protocol, environment BatchEnvironment) *Batcher {
	return &Batcher{protocol: protocol, environment: environment, pools: make([]sequencePool, budget.MaxDecisionGroupCount)}
}

// queuedReserve is the speculative Reserve commands of one transaction. It waits only for its own shards, so a slow
// shard delays no other transaction of its batches.
type queuedReserve struct {
	calls        []router.Call
	pendingCount atomic.Int32
	done         func()
	// unopenedCount counts the transactions that were sent together with this one, and have yet to start their openings.
	unopenedCount *atomic.Int32
}

func getReserve(call *router.Call) *statev1.Reserve {
	return call.Request.(*statev1.ShardCommand).GetReserve()
}

// runReserves is [Environment.RunCalls] for the speculative Reserve commands of one transaction, of which there is at least one.
// The caller must call reportOpening once it has started the opening. The last such call of a batch starts them all, in one
// pass and without a further wait.
func (batcher *Batcher) runReserves(ctx context.Context, calls []router.Call) (reportOpening func()) {
	queued := &queuedReserve{calls: calls}
	batcher.environment.RunAndWait(ctx, func(done func()) {
		queued.done = done
		queued.pendingCount.Store(int32(len(calls)))
		batcher.mutex.Lock()
		batcher.queued = append(batcher.queued, queued)
		isFirst := len(batcher.queued) == 1
		batcher.mutex.Unlock()
		if isFirst {
			batcher.environment.AddTask(batcher.sendBatches)
		}
	})
	return func() {
		if queued.unopenedCount.Add(-1) == 0 {
			batcher.environment.StartPacedCalls()
		}
	}
}

// shardBatch is one ReserveBatch command. members has the call of each position.
type shardBatch struct {
	shard     sharding.GroupID
	command   statev1.ShardCommand
	operation statev1.ShardCommand_ReserveBatch
	batch     statev1.ReserveBatch
	result    statev1.ShardResult
	members   []batchMember
}

type batchMember struct {
	queued *queuedReserve
	call   *router.Call
}

// hasRoom reports whether command can join the batch.
func (batch *shardBatch) hasRoom(command *statev1.Reserve) bool {
	const memberOverheadBytes = budget.TransactionDigestSize + 12
	sizeBytes := len(batch.batch.PatientSets) + len(command.PatientSet) + memberOverheadBytes*len(batch.members)
	return sizeBytes <= maxReserveBatchBytes && budget.HaveEqualTerms(batch.batch.Terms, command)
}

func (batcher *Batcher) sendBatches() {
	batcher.mutex.Lock()
	transactions := batcher.queued
	batcher.queued = nil
	batcher.mutex.Unlock()

	var batches []*shardBatch
	batchesByShard := make([][]*shardBatch, batcher.protocol.layout.ShardCount)
	unopenedCount := new(atomic.Int32)
	unopenedCount.Store(int32(len(transactions)))
	for _, queued := range transactions {
		queued.unopenedCount = unopenedCount
		for index := range queued.calls {
			call := &queued.calls[index]
			command, candidates := getReserve(call), &batchesByShard[call.GroupID.GetIndex()]
			position := slices.IndexFunc(*candidates, func(batch *shardBatch) bool { return batch.hasRoom(command) })
			if position < 0 {
				added := newShardBatch(call.GroupID, len(transactions))
				position, *candidates, batches = len(*candidates), append(*candidates, added), append(batches, added)
			}
			batch := (*candidates)[position]
			budget.AppendToBatch(&batch.batch, command)
			batch.members = append(batch.members, batchMember{queued, call})
		}
	}
	calls := make([]router.Call, len(batches))
	for index, batch := range batches {
		calls[index] = router.Call{GroupID: batch.shard, Request: &batch.command, Timeout: TransactionShardTimeout, Result: &batch.result}
	}
	batcher.environment.StartCalls(calls, func(index int) { batches[index].deliverResults(calls[index].Err) })
}

func newShardBatch(shard sharding.GroupID, capacity int) *shardBatch {
	created := &shardBatch{shard: shard, members: make([]batchMember, 0, capacity)}
	created.command.Operation, created.operation.ReserveBatch = &created.operation, &created.batch
	created.batch.DecisionGroups, created.batch.PatientSetSizes = make([]uint32, 0, capacity), make([]uint32, 0, capacity)
	created.batch.Sequences = make([]uint64, 0, capacity)
	created.batch.TransactionDigests = make([]byte, 0, capacity*budget.TransactionDigestSize)
	return created
}

// deliverResults gives each member the result that its own Reserve command would have had. err is that of the batch.
func (batch *shardBatch) deliverResults(err error) {
	exceptions := batch.result.BatchExceptions
	for position, member := range batch.members {
		switch result := getShardResult(*member.call); {
		case err != nil:
			member.call.Err = err
		case len(exceptions) > 0 && int(exceptions[0].Position) == position:
			member.call.Err, result.AdmittedPatientSet = apierror.FromDetail(exceptions[0].Error), exceptions[0].AdmittedPatientSet
			exceptions = exceptions[1:]
		default:
			result.AdmittedPatientSet = getReserve(member.call).PatientSet
		}
		if member.queued.pendingCount.Add(-1) == 0 {
			member.queued.done()
		}
	}
}

// AddTask implements [BatchEnvironment]. It waits for a whole tick, because a batch costs a log entry on nearly every shard,
// and the later steps only one in each decision group.
func (environment nodeEnvironment) AddTask(task func()) { environment.GetPacer().AddTickTask(task) }

// StartPacedCalls implements [BatchEnvironment].
func (environment nodeEnvironment) StartPacedCalls() { environment.GetPacer().StartTasks() }

// RunAndWait implements [BatchEnvironment]. The timeout of the calls bounds it.
func (nodeEnvironment) RunAndWait(_ context.Context, start func(done func())) {
	var finished sync.WaitGroup
	finished.Add(1)
	start(finished.Done)
	finished.Wait()
}
