package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// A flow below PriorityFinishing refuses a call at once if its first waiting call is maxStandingDelay older.
	maxStandingDelay = 250 * time.Millisecond
	// protectedCost lets the other tenants start their calls at once while a dominant one fills the limit.
	protectedCost = minCostLimit
	// maxFlowLength bounds the waiting calls of one sender in one flow.
	maxFlowLength = 2048
	// maxUnreadBytes keeps the unread bodies of a flow's waiting calls from filling the flow-control window of
	// their HTTP/2 connection, which would block the bodies of the calls that have started.
	maxUnreadBytes = 16 << 20
)

// weightsByPriority are the shares of the flows that have waiting calls. With a strict order, one hospital's
// transactions could keep another from ever enrolling a patient.
var weightsByPriority = [...]float64{PriorityBulk: 1, PriorityNew: 8, PriorityFinishing: 64, PriorityRound: 64}

// ticket is one call in a pool.
type ticket struct {
	Request
	arrivalTime time.Time
	// dueTime orders the calls of one flow, and timeout bounds the call's wait.
	dueTime time.Time
	timeout time.Duration
	// isProtected is set if another tenant is dominant. The call may then exceed the limit by protectedCost.
	isProtected bool
	// startTime is zero while the call waits.
	startTime time.Time
	// started is nil unless the call has had to wait. It is closed when the call starts.
	started chan struct{}
}

func (ticket *ticket) isStarted() bool { return !ticket.startTime.IsZero() }

func (ticket *ticket) getSmallCost() float64 {
	if ticket.Cost > maxSmallCost {
		return 0
	}
	return ticket.Cost
}

type flowKey struct {
	tenant   string
	priority Priority
}

// flow is the calls of one tenant and priority.
type flow struct {
	// waiting is in order of dueTime.
	waiting []*ticket
	// virtualTime grows by the cost of each call that has waited and started, divided by the flow's weight.
	virtualTime float64
}

// pool bounds the cost of its calls in progress, and orders the others by start-time fair queueing (Goyal, Vin
// and Cheng, 1996): the next call is from the flow with the lowest virtual time, and a flow that was idle resumes
// at the pool's. So a tenant that uses less than its share waits only for the next call to finish.
//
// The controller's mutex guards it.
type pool struct {
	limit costLimit
	// minRunningCount calls may run whatever they cost.
	minRunningCount int

	runningCount, waitingCount int
	runningCost                float64
	// smallRunningCost is the part of runningCost of the calls that cost at most maxSmallCost.
	smallRunningCost      float64
	runningCountsByTenant map[string]int
	// hasSpareCapacity is set by each update that finds no backlog, and cleared by a start beyond the limit.
	hasSpareCapacity bool
	// hasDelayedCall is set if a call has waited since the last update of the limit.
	hasDelayedCall bool
	// virtualTime is that of the flow of the latest call to start, before it started.
	virtualTime float64
	// flows is empty while the pool is idle.
	flows map[flowKey]*flow
}

func newPool(limit costLimit, minRunningCount int) pool {
	return pool{limit: limit, minRunningCount: minRunningCount, runningCountsByTenant: map[string]int{}}
}

func (pool *pool) hasCapacity(ticket *ticket) bool {
	limit := pool.limit.value
	if ticket.isProtected {
		limit += protectedCost
	}
	return pool.runningCount < pool.minRunningCount || pool.runningCost+ticket.Cost <= limit
}

// canExceedLimit reports whether a tenant without a call in progress may start one beyond the limit.
// Otherwise one slow upload that fills the limit would block every other tenant.
func (pool *pool) canExceedLimit() bool { return pool.runningCount == 1 || pool.hasSpareCapacity }

func (pool *pool) canStart(ticket *ticket) bool {
	return pool.hasCapacity(ticket) || (pool.runningCountsByTenant[ticket.Tenant] == 0 && pool.canExceedLimit())
}

// canBypassQueue lets a few small calls of rounds start beside the large ones, which they hardly delay.
func (pool *pool) canBypassQueue(ticket *ticket) bool {
	return ticket.Priority == PriorityRound && ticket.Cost <= maxSmallCost && pool.smallRunningCost+ticket.Cost <= protectedCost
}

func (pool *pool) updateLimit(pressure float64, roundTrip time.Duration) {
	pool.limit.updateValue(pressure, roundTrip, pool.hasDelayedCall)
	pool.hasSpareCapacity = pressure < 1
	pool.startTickets()
	pool.hasDelayedCall = pool.waitingCount > 0
}

// addTicket starts or queues added, unless its flow is full.
func (pool *pool) addTicket(added *ticket) (isAdded bool) {
	if (pool.waitingCount == 0 && pool.canStart(added)) || pool.canBypassQueue(added) {
		pool.startTicket(added)
		return true
	}
	key := flowKey{added.Tenant, added.Priority}
	if pool.flows == nil {
		pool.flows = map[flowKey]*flow{}
	}
	if pool.flows[key] == nil {
		pool.flows[key] = &flow{}
	}
	flow := pool.flows[key]
	if flow.isFull(added) {
		return false
	}
	added.started = make(chan struct{})
	index := sort.Search(len(flow.waiting), func(index int) bool { return flow.waiting[index].dueTime.After(added.dueTime) })
	flow.waiting, flow.virtualTime = slices.Insert(flow.waiting, index, added), max(flow.virtualTime, pool.virtualTime)
	pool.waitingCount++
	pool.hasDelayedCall = true
	pool.startTickets()
	return true
}

func (flow *flow) isFull(added *ticket) bool {
	if len(flow.waiting) == 0 {
		return false
	}
	if unreadBytes := added.UnreadBytes; unreadBytes > 0 {
		for _, ticket := range flow.waiting {
			unreadBytes += ticket.UnreadBytes
		}
		if unreadBytes > maxUnreadBytes {
			return true
		}
	}
	isStanding := added.dueTime.Sub(flow.waiting[0].dueTime) > maxStandingDelay
	return (isStanding && added.Priority < PriorityFinishing) ||
		(len(flow.waiting) >= maxFlowLength && flow.countTickets(added.Sender) >= maxFlowLength)
}

func (flow *flow) countTickets(sender string) (count int) {
	for _, ticket := range flow.waiting {
		if ticket.Sender == sender {
			count++
		}
	}
	return count
}

func (pool *pool) startTicket(ticket *ticket) {
	if !pool.hasCapacity(ticket) {
		pool.hasSpareCapacity = false
	}
	ticket.startTime = time.Now()
	pool.runningCountsByTenant[ticket.Tenant]++
	pool.runningCount++
	pool.runningCost += ticket.Cost
	pool.smallRunningCost += ticket.getSmallCost()
}

// startTickets starts waiting calls until the next one does not fit.
func (pool *pool) startTickets() {
	for pool.waitingCount > 0 {
		flow := pool.findNextFlow(false)
		if !pool.canStart(flow.waiting[0]) {
			if flow = pool.findNextFlow(true); flow == nil || !pool.canExceedLimit() {
				return
			}
			pool.hasSpareCapacity = false
		}
		ticket := flow.waiting[0]
		flow.waiting = flow.waiting[1:]
		pool.waitingCount--
		pool.virtualTime = flow.virtualTime
		flow.virtualTime += ticket.Cost / weightsByPriority[ticket.Priority]
		pool.startTicket(ticket)
		close(ticket.started)
	}
}

// findNextFlow needs no heap, because a consortium has a few hundred flows at most.
func (pool *pool) findNextFlow(requiresIdleTenant bool) (next *flow) {
	for key, flow := range pool.flows {
		if len(flow.waiting) == 0 || (requiresIdleTenant && pool.runningCountsByTenant[key.tenant] > 0) {
			continue
		}
		if next == nil || flow.virtualTime < next.virtualTime ||
			(flow.virtualTime == next.virtualTime && flow.waiting[0].arrivalTime.Before(next.waiting[0].arrivalTime)) {
			next = flow
		}
	}
	return next
}

// removeTicket removes a waiting call.
func (pool *pool) removeTicket(removed *ticket) {
	flow := pool.flows[flowKey{removed.Tenant, removed.Priority}]
	flow.waiting = slices.DeleteFunc(flow.waiting, func(waiting *ticket) bool { return waiting == removed })
	pool.waitingCount--
	pool.startTickets()
}

// finishTicket removes a call that has started.
func (pool *pool) finishTicket(ticket *ticket) {
	pool.limit.recordCall(ticket.Cost, time.Since(ticket.startTime), pool.waitingCount > 0)
	pool.runningCountsByTenant[ticket.Tenant]--
	pool.runningCount--
	pool.runningCost -= ticket.Cost
	pool.smallRunningCost -= ticket.getSmallCost()
	if pool.startTickets(); pool.runningCount == 0 {
		pool.runningCost, pool.smallRunningCost, pool.virtualTime, pool.flows = 0, 0, 0, nil
	}
}

func (pool *pool) getLongestWait() (longestWait time.Duration) {
	for _, flow := range pool.flows {
		for _, ticket := range flow.waiting {
			longestWait = max(longestWait, time.Since(ticket.arrivalTime))
		}
	}
	return longestWait
}

// iterateReservations yields the waiting calls with StageReserve.
func (pool *pool) iterateReservations(yield func(*ticket) bool) {
	for _, flow := range pool.flows {
		for _, ticket := range flow.waiting {
			if ticket.Stage == StageReserve && !yield(ticket) {
				return
			}
		}
	}
}
