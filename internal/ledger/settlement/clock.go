// Package settlement does the background work of a decision group's leader: it
// advances the group's logical clock, and delivers its decisions to the shards.
package settlement

import (
	"context"
	"log/slog"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

const (
	advanceInterval = 250 * time.Millisecond
	// observeInterval bounds the time that a change of leader adds to a deadline.
	observeInterval = 100 * time.Millisecond
	// maxDelayCorrection bounds the step of the clock at a change of leader, which must end no renewed lease.
	maxDelayCorrection = time.Second
	proposalTimeout    = 5 * time.Second
)

// Replica is this node's replica of one decision group. All fields are required.
type Replica struct {
	ID     sharding.GroupID
	Host   *replication.Host
	Router *router.Router
	Logger *slog.Logger
}

// clockReading is a value of the logical clock, and the monotonic time at which
// this node first saw it. The value was proposed no later than that, so
// continuing from a reading never runs the clock ahead of real time.
type clockReading struct {
	nowMs        uint64
	observedTime time.Time
}

// mergeReading returns later, with as early an observedTime as reading shows to be safe. A loaded log delivers
// each value late, and a new leader that continued from the latest one alone would lose that delay for good.
func (reading clockReading) mergeReading(later clockReading) clockReading {
	if reading.observedTime.IsZero() || later.nowMs < reading.nowMs {
		return later
	}
	elapsed := later.observedTime.Sub(reading.observedTime)
	// The hundredth keeps a difference between the rates of two nodes' clocks from accumulating.
	delay := elapsed - elapsed/100 - time.Duration(later.nowMs-reading.nowMs)*time.Millisecond
	later.observedTime = later.observedTime.Add(-min(max(delay, 0), maxDelayCorrection))
	return later
}

// Run does the leader's work whenever the replica leads, until ctx ends or the
// replica stops.
func (replica Replica) Run(ctx context.Context) {
	ticker := time.NewTicker(observeInterval)
	defer ticker.Stop()
	var reading clockReading
	for ctx.Err() == nil {
		leadership, changed, err := replica.Host.WatchLeadership(uint32(replica.ID))
		if err != nil {
			return
		}
		var nowMs uint64
		isRecovered := replica.readState(func(group *decision.Group) { nowMs = group.GetNowMs() })
		if isRecovered && (reading.observedTime.IsZero() || nowMs != reading.nowMs) {
			reading = reading.mergeReading(clockReading{nowMs, time.Now()})
		}
		if isRecovered && leadership.IsLeader {
			replica.leadUntil(ctx, changed, reading)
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

func (replica Replica) leadUntil(ctx context.Context, leadershipChanged <-chan struct{}, reading clockReading) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { replica.advanceClock(ctx, reading) })
	running.Go(func() { replica.deliverDecisions(ctx) })
	select {
	case <-leadershipChanged:
	case <-ctx.Done():
	}
	cancel()
	running.Wait()
}

func (replica Replica) advanceClock(ctx context.Context, start clockReading) {
	// The first wait lets the lease renewals that were held up by the election
	// precede the entry that accounts for it.
	for transport.Sleep(ctx, advanceInterval) == nil {
		nowMs := start.nowMs + uint64(time.Since(start.observedTime).Milliseconds())
		// The next proposal supersedes one that fails.
		_ = replica.proposeLocally(
			ctx,
			&statev1.DecisionCommand{Operation: &statev1.DecisionCommand_AdvanceClock{AdvanceClock: &statev1.AdvanceClock{NowMs: nowMs}}},
		)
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
