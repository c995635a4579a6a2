package batching

import (
	"context"
	"slices"
	"sync"
)

// Flusher is a [Queue] of any type.
type Flusher interface{ Flush() }

// barrier keeps goroutines that take the same steps in the same batches. In each
// step, a member queues calls and waits for their results. The barrier flushes the
// queues when the last member has queued its calls.
//
// It blocks nobody: a late member costs the others one Interval in each step.
type barrier struct {
	mutex sync.Mutex // guards the fields below, and each member's step
	// memberCounts counts the members in each step from firstStep on. Its first element is not zero.
	memberCounts []int
	firstStep    int
	queues       []Flusher
}

// Member is one goroutine's part in a barrier.
type Member struct {
	// barrier is nil if the member waits for nobody.
	barrier *barrier
	step    int
}

type memberKey struct{}

// NewBarrier returns the members of a new barrier.
func NewBarrier(memberCount int) []Member {
	return slices.Repeat([]Member{{barrier: &barrier{memberCounts: []int{memberCount}}}}, memberCount)
}

// WithMember returns a context in which [FindMember] finds member.
func WithMember(ctx context.Context, member *Member) context.Context {
	return context.WithValue(ctx, memberKey{}, member)
}

// WithImmediateFlush returns a context whose calls wait for no timer, and for no barrier of ctx.
func WithImmediateFlush(ctx context.Context) context.Context { return WithMember(ctx, &Member{}) }

// FindMember returns the member of ctx, or nil.
func FindMember(ctx context.Context) *Member {
	member, _ := ctx.Value(memberKey{}).(*Member)
	return member
}

// AddQueue records that the member has called [Queue.AddCallBeforeFlush] on queue.
func (member *Member) AddQueue(queue Flusher) {
	barrier := member.barrier
	if barrier == nil {
		queue.Flush()
		return
	}
	barrier.mutex.Lock()
	defer barrier.mutex.Unlock()
	if !slices.Contains(barrier.queues, queue) {
		barrier.queues = append(barrier.queues, queue)
	}
}

// EndStep records that the member has queued all calls of its step. member may be nil.
func (member *Member) EndStep() {
	if member == nil || member.barrier == nil {
		return
	}
	barrier := member.barrier
	barrier.mutex.Lock()
	defer barrier.mutex.Unlock()
	if member.step++; member.step-barrier.firstStep == len(barrier.memberCounts) {
		barrier.memberCounts = append(barrier.memberCounts, 0)
	}
	barrier.memberCounts[member.step-barrier.firstStep]++
	barrier.removeFromStep(member.step - 1)
}

// Leave records that the member takes no further step, so that the others do not wait for it.
func (member *Member) Leave() {
	member.barrier.mutex.Lock()
	defer member.barrier.mutex.Unlock()
	member.barrier.removeFromStep(member.step)
}

func (barrier *barrier) removeFromStep(step int) {
	if barrier.memberCounts[step-barrier.firstStep]--; barrier.memberCounts[0] > 0 {
		return
	}
	for len(barrier.memberCounts) > 0 && barrier.memberCounts[0] == 0 {
		barrier.memberCounts, barrier.firstStep = barrier.memberCounts[1:], barrier.firstStep+1
	}
	for _, queue := range barrier.queues {
		queue.Flush()
	}
	barrier.queues = barrier.queues[:0]
}
