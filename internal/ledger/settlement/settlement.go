// Package settlement does the background work of a decision group's leader: it
// advances the group's logical clock, and delivers its decisions to the shards.
package settlement

import (
	"context"
	"log/slog"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	advanceInterval = 250 * time.Millisecond
	// observeInterval bounds the time that a change of leader adds to a deadline.
	observeInterval = 100 * time.Millisecond
	// proposalTimeout exceeds a commit on very slow disks. A lost leader ends a proposal sooner.
	proposalTimeout = 30 * time.Second
	// maxAdvanceWait bounds the wait for one step of the clock before the next is proposed. Each step that a
	// timeout needs would otherwise cost a whole commit.
	maxAdvanceWait = time.Second
	// deliveryInterval lets decisions accumulate into one command for each shard. No caller waits for it.
	deliveryInterval = 100 * time.Millisecond
	// repairTimeout covers reads of the archive, and the declarations for every patient of a shard.
	repairTimeout = 10 * time.Minute
	// rejectionDelay follows a rejection, which no quick retry can repair.
	rejectionDelay = 5 * time.Second
	// confirmationDelay is the least time for which the group keeps a decision
	// after its delivery. A budget read that saw the hold can then still resolve it.
	confirmationDelay = 250 * time.Millisecond
)

// Replica is this node's replica of one decision group. All fields are required.
type Replica struct {
	ID     sharding.GroupID
	Host   *replication.Host
	Router *router.Router
	Logger *slog.Logger
	// ReadClock is the monotonic time source of the group's logical clock.
	ReadClock func() time.Time
	// IsArchived reports whether a restore would have the group's log up to index.
	IsArchived        func(id sharding.GroupID, index uint64) bool
	GetClusterVersion func() uint32
}

// Run does the leader's work whenever the replica leads, until ctx ends or the
// replica stops.
func (replica Replica) Run(ctx context.Context) {
	ticker := time.NewTicker(observeInterval)
	defer ticker.Stop()
	var reading ClockReading
	for ctx.Err() == nil {
		leadership, changed, err := replica.Host.WatchLeadership(uint32(replica.ID))
		if err != nil {
			return
		}
		isRecovered := replica.readState(func(group *decision.Group) {
			reading.ObserveClock(group.GetNowMs(), leadership.Term, replica.ReadClock())
		})
		if isRecovered && leadership.IsLeader {
			replica.leadUntil(ctx, changed, reading, leadership.Term)
			continue
		}
		select {
		case <-ticker.C:
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (replica Replica) readState(read func(*decision.Group)) (isRecovered bool) {
	return replica.Host.ReadLocal(uint32(replica.ID), func(machine statestore.StateMachine) {
		read(versioned.Unwrap(machine).(*decision.Group))
	}) == nil
}

func (replica Replica) leadUntil(ctx context.Context, leadershipChanged <-chan struct{}, reading ClockReading, term uint64) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { replica.advanceClock(ctx, reading, term) })
	running.Go(func() { replica.deliverDecisions(ctx) })
	select {
	case <-leadershipChanged:
	case <-ctx.Done():
	}
	cancel()
	running.Wait()
}

func (replica Replica) advanceClock(ctx context.Context, start ClockReading, term uint64) {
	// The previous leader's last step must be applied first. Continuing from a reading before it could add an idle period
	// that this step had left out, and so end the timeouts that it started.
	for replica.Host.Read(ctx, uint32(replica.ID), func(machine statestore.StateMachine) {
		start.ObserveClock(versioned.Unwrap(machine).(*decision.Group).GetNowMs(), term, replica.ReadClock())
	}) != nil {
		if transport.Sleep(ctx, observeInterval) != nil {
			return
		}
	}
	proposeSteps(ctx, func() {
		var command *statev1.DecisionCommand
		if replica.readState(func(group *decision.Group) { command = start.MakeNeededAdvance(group, replica.ReadClock()) }); command != nil {
			// The next proposal supersedes one that fails.
			_ = replica.proposeLocally(ctx, command)
		}
	})
}

// sleepUntilMultiple waits for the next multiple of interval since startTime. All groups that the node leads so
// propose at the same instants, and their entries share a sync.
func sleepUntilMultiple(ctx context.Context, interval time.Duration) error {
	return transport.Sleep(ctx, interval-max(time.Since(startTime)%interval, 0))
}

var startTime = time.Now()

// proposeSteps calls propose until ctx ends, and concurrently if a call outlasts maxAdvanceWait.
func proposeSteps(ctx context.Context, propose func()) {
	var running sync.WaitGroup
	defer running.Wait()
	// The first wait lets the lease renewals that were held up by the election
	// precede the entry that accounts for it.
	for err := transport.Sleep(ctx, advanceInterval); err == nil; err = sleepUntilMultiple(ctx, advanceInterval) {
		waitCtx, endWait := context.WithTimeout(ctx, maxAdvanceWait)
		running.Go(func() {
			defer endWait()
			propose()
		})
		<-waitCtx.Done()
	}
}

// proposeLocally never forwards, so that only the leader's clock moves the group's.
func (replica Replica) proposeLocally(ctx context.Context, command *statev1.DecisionCommand) error {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	encoded, err := replica.Router.PrepareProposal(ctx, replica.ID, command)
	if err == nil {
		_, err = replica.Host.ProposeUrgently(ctx, uint32(replica.ID), encoded)
	}
	return err
}

func (replica Replica) deliverDecisions(ctx context.Context) {
	deliveries := make(Deliveries, replica.Router.GetLayout().ShardCount)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { replica.confirmDeliveries(ctx, deliveries) })

	deliveryEnded, progress := make(chan struct{}, 1), newArchiveProgress(len(deliveries))
	for sleepUntilMultiple(ctx, deliveryInterval) == nil {
		applied, err := replica.Host.WatchApplied(uint32(replica.ID))
		if err != nil {
			return
		}
		var settlements []Settlement
		replica.readState(func(group *decision.Group) { settlements = deliveries.StartSettlements(group, replica.Router.IsDown) })
		if len(settlements) > 0 && replica.GetClusterVersion() >= clusterversion.Fifth {
			replica.advanceProgress(ctx, progress)
			for _, settlement := range settlements {
				settlement.Command.GetSettle().ArchivedPosition = new(progress.archivedPositions[settlement.Shard])
			}
		}
		for _, settlement := range settlements {
			running.Go(func() {
				replica.deliverSettlement(ctx, settlement)
				select {
				case deliveryEnded <- struct{}{}:
				default:
				}
			})
		}
		// The clock steps while a queue is not empty. That also wakes the loop, which finds a shard that has come back.
		select {
		case <-applied:
		case <-deliveryEnded:
		case <-ctx.Done():
		}
	}
}

func (replica Replica) deliverSettlement(ctx context.Context, settlement Settlement) {
	defer settlement.EndDelivery()
	proposalCtx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	result, err := replica.Router.ProposeToShard(router.WithPacing(proposalCtx), settlement.Shard, settlement.Command)
	if apierror.GetReason(err) == apierror.InvalidArgument && replica.GetClusterVersion() >= clusterversion.Fifth {
		result, err = replica.repairSettlement(ctx, settlement, err)
	}
	if err == nil {
		err = settlement.RecordResult(result)
	}
	if err != nil && !apierror.IsRetryable(err) {
		replica.Logger.Error("shard rejected a settlement, so its holds remain", "group", replica.ID, "shard", settlement.Shard, "error", err)
		_ = transport.Sleep(ctx, rejectionDelay)
	}
}

// repairSettlement repeats a rejected settlement if its cause is a hold that version 4 has erased. Its errors are not retryable.
func (replica Replica) repairSettlement(ctx context.Context, settlement Settlement, rejection error) (result *statev1.ShardResult, err error) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	repaired, err := coordinator.New(ctx, replica.Router).ChargeErasedHolds(ctx, settlement.Shard, settlement.Command.GetSettle())
	if err == nil && repaired == nil {
		return nil, rejection
	} else if err == nil {
		result, err = replica.Router.ProposeToShard(ctx, settlement.Shard, &statev1.ShardCommand{Operation: &statev1.ShardCommand_Settle{Settle: repaired}})
	}
	if err != nil {
		return nil, apierror.New(apierror.InvalidArgument, "%v; the repair has failed: %v", rejection, err)
	}
	replica.Logger.Warn("charged a hold that version 4 had erased as prior spend", "group", replica.ID, "shard", settlement.Shard)
	return result, nil
}

func (replica Replica) confirmDeliveries(ctx context.Context, deliveries Deliveries) {
	for {
		command := deliveries.MakeConfirmation()
		if transport.Sleep(ctx, confirmationDelay) != nil || sleepUntilMultiple(ctx, advanceInterval) != nil {
			return
		}
		if command != nil && replica.proposeLocally(ctx, command) == nil {
			deliveries.RecordConfirmation(command)
		}
	}
}
