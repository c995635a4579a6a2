// Package admission decides which calls a ledger node starts, so that it finishes as much work under any
// overload as it does at its capacity.
//
// It knows no capacity in advance. It measures how long work waits for each resource (backlog.go), and moves a
// limit on the cost of the calls in progress until those delays meet their targets. Calls beyond the limit wait
// in fair queues (pool.go), where they use no resource, and are refused if that takes long. A round whose clients
// have trained is never refused; when its calls wait, new rounds are shed (rounds.go). journal/overload.md and
// journal/slow-disks.md have the measurements and the alternatives.
package admission

import (
	"context"
	"runtime"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
)

// Priority is a kind of work. Leases, the clock, settlement and Raft's own messages have none, because they
// never pass admission.
type Priority int

// The priorities, from the lowest.
const (
	// PriorityBulk is for enrollment, downloads and scans.
	PriorityBulk Priority = iota
	// PriorityNew is for new transactions, and for small reads.
	PriorityNew
	// PriorityFinishing is for calls that end a reservation.
	PriorityFinishing
	// PriorityRound is for the calls that carry the data of an open round.
	PriorityRound
)

// RoundStage is one of the three calls with PriorityRound.
type RoundStage int

// The stages, in their order within a round.
const (
	StageReserve RoundStage = iota + 1
	StageCommit
	StageRelease
)

// Request describes one call.
type Request struct {
	// Method names the call in the status and the metrics.
	Method string
	// Tenant is the hospital or other principal whose share the call uses.
	Tenant string
	// Sender is set if several servers are one tenant. Each then has its own bound on waiting calls.
	Sender   string
	Priority Priority
	// Age is the time since the caller's first attempt of the call.
	Age time.Duration
	// Round and Stage are set for PriorityRound.
	Round Round
	Stage RoundStage
	// TransactionGroup is the decision group of a call for direct transactions, and zero for any other call.
	TransactionGroup sharding.GroupID
	// Cost is the call's work, in multiples of the smallest call's. Only its ratio to other costs matters.
	Cost float64
	// UnreadBytes is the length of the call's body, if that has not been read.
	UnreadBytes int64
}

const (
	// UpdateInterval is the time between two calls of [Controller.UpdateLimit].
	UpdateInterval = 100 * time.Millisecond

	// maxSmallCost separates the small pool from the large one.
	maxSmallCost = minCostLimit / 2

	// minRoundCallCount calls of rounds may run whatever they cost, so that one is sent while another is written.
	// Above a peakLogPressure of singleCallPressure only one may, because leases and the clock wait behind them.
	minRoundCallCount  = 2
	singleCallPressure = 2
	// peakDecay multiplies peakLogPressure at each update, which halves it in 0.7 s.
	peakDecay = 0.9
	// maxLogPressure bounds peakLogPressure, so that a stall of any length has no effect 1 s after its end.
	maxLogPressure = 3

	// maxQueueDelay bounds the wait of a call below PriorityFinishing.
	maxQueueDelay = time.Second
	// responseMargin lets a refusal reach its caller before the deadline does.
	responseMargin = 100 * time.Millisecond
	// RetryDelay is the retry delay of a refused call.
	RetryDelay = 250 * time.Millisecond
)

// Controller admits the calls of one node. It is safe for concurrent use.
//
// Small calls, large calls and rounds have a pool each, so that a call of a second never delays one of a
// millisecond, and no other work delays a round.
type Controller struct {
	// Log counts all of the node's refusals, including those of other limits.
	shedding.Log

	mutex sync.Mutex // guards the fields below, and all tickets
	// roundLane has all calls but those of the decision groups that have a lane of their own in groupLanes.
	roundLane
	groupLanes map[sharding.GroupID]*roundLane
	coreCount  int
	// usage leaves out the calls of rounds.
	usage          tenantUsage
	dominantTenant string
	// burstAllowance is the cost that may still be offered before the next update without being a burst.
	burstAllowance float64
	// bottleneck is the resource that last exceeded its target.
	bottleneck pomonav1.Resource
	backlog    Backlog
}

// NewController returns a controller whose limits stay fixed until [Controller.UpdateLimit] is called.
func NewController() *Controller {
	return newControllerForCores(runtime.GOMAXPROCS(0))
}

func newControllerForCores(coreCount int) *Controller {
	return &Controller{
		roundLane:  *newRoundLane(coreCount),
		groupLanes: map[sharding.GroupID]*roundLane{},
		coreCount:  coreCount,
		usage:      tenantUsage{},
		bottleneck: pomonav1.Resource_RESOURCE_CPU,
	}
}

// AdmitCall waits until request may start. The caller must call finishCall once, when it has sent its response.
// The error is a refusal, or that of ctx.
func (controller *Controller) AdmitCall(ctx context.Context, request Request) (finishCall func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	pool, ticket := controller.selectPool(request), newTicket(ctx, request)
	finishCall = func() {
		controller.mutex.Lock()
		defer controller.mutex.Unlock()
		pool.finishTicket(ticket)
	}
	if request.Priority != PriorityRound {
		controller.recordUsage(request)
		ticket.isProtected = controller.dominantTenant != "" && controller.dominantTenant != request.Tenant
	}
	if request.Stage == StageReserve {
		// A reservation waits in proportion to its cost, so a small study is not shed for the backlog of large ones.
		maxCost := request.Cost
		for other := range pool.iterateReservations {
			maxCost = max(maxCost, other.Cost)
		}
		ticket.dueTime = ticket.arrivalTime.Add(time.Duration(float64(ticket.dueTime.Sub(ticket.arrivalTime)) * request.Cost / maxCost))
	}
	if !pool.addTicket(ticket) {
		return nil, controller.refuseCall(request)
	}
	if !ticket.isStarted() {
		controller.mutex.Unlock()
		waitForStart(ctx, ticket)
		controller.mutex.Lock()
	}
	if ticket.isStarted() {
		return finishCall, nil
	}
	pool.removeTicket(ticket)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	request.Round.NextSlotDelay -= time.Since(ticket.arrivalTime)
	return nil, controller.refuseCall(request)
}

// newTicket sets how long request may wait, and its position in its flow.
//
// A call that finishes started work waits until its deadline. One that starts new work keeps half of its time, because
// it could otherwise expire after it has used its resources. The calls of rounds start earliest deadline first, so a
// round that waited for its reservation does not wait again for its commit. Other calls start in order of their first
// attempt, so a refused call gains on the others until it starts.
func newTicket(ctx context.Context, request Request) *ticket {
	now, timeLeft := time.Now(), 2*maxQueueDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeLeft = deadline.Sub(now)
	}
	timeout, dueDelay := timeLeft-responseMargin, -request.Age
	switch {
	case request.Priority < PriorityFinishing:
		timeout = min(timeLeft/2, maxQueueDelay)
	case request.Stage == StageReserve:
		// If some reservations must be shed, it is those of the studies that have lost the fewest slots.
		timeout = timeLeft / 2
		dueDelay = (timeout + timeout/time.Duration(max(request.Round.Attempt, 1))) / 2
	case request.Stage == StageCommit:
		// The rest of the slot is for the commit itself, the unmasking and the release.
		dueDelay += min(request.Round.applyDefaults().NextSlotDelay, timeLeft) / 4
	case request.Stage == StageRelease:
		// It precedes even an overdue commit, whose round needs two more calls.
		dueDelay -= timeLeft
	}
	return &ticket{Request: request, arrivalTime: now, dueTime: now.Add(dueDelay), timeout: timeout}
}

func waitForStart(ctx context.Context, ticket *ticket) {
	select {
	case <-ticket.started:
	case <-time.After(ticket.timeout):
	case <-ctx.Done():
	}
}

// selectPool requires the mutex.
func (controller *Controller) selectPool(request Request) *pool {
	switch {
	case request.Priority == PriorityRound:
		return &controller.selectLane(request.Round.Group).roundPool
	case request.Cost > maxSmallCost:
		return &controller.selectTransactionLane(request.TransactionGroup).largePool
	default:
		return &controller.selectTransactionLane(request.TransactionGroup).smallPool
	}
}

// refuseCall records and returns a refusal. The caller holds the mutex.
func (controller *Controller) refuseCall(request Request) error {
	if request.Stage == StageReserve {
		return apierror.FromDetail(controller.shedOpenRound(request.Round))
	}
	controller.RecordRefusal(request.Method, request.Tenant, controller.bottleneck)
	return apierror.FromDetail(apierror.NewOverloadDetail(controller.bottleneck, RetryDelay,
		"the ledger node is overloaded, and the calls of %s exceed their share", request.Tenant))
}

// IsQuorumDistant reports whether the round trip to a quorum is longer than within one site or region.
func (controller *Controller) IsQuorumDistant() bool {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	return controller.backlog.MinRoundTrip > localRoundTrip
}

// UpdateLimit adapts the limits to a new measurement.
func (controller *Controller) UpdateLimit(backlog Backlog) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.backlog = backlog
	resource, pressure := backlog.findBottleneck()
	controller.updateRounds(max(backlog.getLogDelay(), backlog.PeerDelay), backlog.MinRoundTrip, pressure)
	roundPressure := pressure
	controller.usage.decayCosts()
	controller.burstAllowance = minCostLimit + controller.usage.sumCosts()
	if controller.dominantTenant = controller.usage.findDominantTenant(); controller.dominantTenant != "" {
		pressure *= dominantTargetDivisor
	}
	controller.updateGroupLanes(roundPressure, pressure)
	controller.smallPool.updateLimit(pressure, backlog.MinRoundTrip)
	controller.largePool.updateLimit(pressure, backlog.MinRoundTrip)
	if pressure > 1 {
		controller.bottleneck = resource
	}
}
