package generator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// awaitMargin ends a round's wait for attempts early enough that it does not open the next round's.
const awaitMargin = 20 * time.Millisecond

// round is one scheduled start of a model. Each client follows the same plan in every attempt.
type round struct {
	*study
	index           int
	start, deadline time.Duration
	plans           []population.ClientPlan
	namedLists      [][]client.PatientIndex
	// stopAwaiting is called once an attempt is charged, because no other will follow.
	stopAwaiting context.CancelFunc
	// clients counts the goroutines that act for a client, and replays the requests to be sent again.
	clients, replays sync.WaitGroup

	joinedMutex sync.Mutex // guards joined
	joined      []*attempt
}

func newRound(study *study, index int, namedLists [][]client.PatientIndex) *round {
	return &round{
		study:      study,
		index:      index,
		start:      study.GetScheduledStart(index),
		deadline:   study.GetScheduledStart(index + 1),
		plans:      study.PlanRound(index),
		namedLists: namedLists,
	}
}

func (round *round) runRound(ctx context.Context) {
	generator := round.generator
	// With one parent for all rounds, every client would contend for that context's mutex and channel.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	awaitCtx, stopAwaiting := generator.setDeadline(ctx, round.deadline-awaitMargin)
	defer stopAwaiting()
	round.stopAwaiting = stopAwaiting
	if generator.sleepUntil(ctx, round.start) == nil {
		for hospital := range generator.Workload.HospitalCount {
			if !generator.Share.hasHospital(uint16(hospital)) {
				continue
			}
			var numbers []int
			for number := round.ClientOffsets[hospital]; number < round.ClientOffsets[hospital+1]; number++ {
				if round.plans[number].Dropout != population.DropBeforeJoin {
					numbers = append(numbers, number)
				}
			}
			sharingCount := max(1, len(numbers))
			if generator.HasSeparateAgents {
				sharingCount = 1
			}
			for numbers := range slices.Chunk(numbers, sharingCount) {
				round.clients.Go(func() { round.followAttempts(ctx, awaitCtx, numbers) })
			}
		}
	}
	round.clients.Wait()
	for _, attempt := range round.joined {
		select {
		case <-attempt.resolved:
		case <-ctx.Done():
			attempt.abandonSurvivors()
		}
	}
	round.recordRound()
	round.replays.Wait()
}

// followAttempts starts some clients in each attempt of the round. They must share one long poll in
// the library, so that the first client waits for all.
func (round *round) followAttempts(ctx, awaitCtx context.Context, numbers []int) {
	generator := round.generator
	generator.recordLag("await", round.start)
	handle, err := generator.agents[round.Clients[numbers[0]]].OpenStudy(awaitCtx, round.approval)
	for err == nil {
		var announced *client.Attempt
		if announced, err = handle.AwaitAttempt(awaitCtx); err != nil {
			break
		}
		if offset := announced.GetScheduledStart().Sub(generator.startTime) - round.start; offset.Abs() >= round.GetPeriodFraction(0.5) {
			continue
		}
		attempt, announcementTime := round.addAttempt(ctx, convertAttemptID(announced.GetID())), generator.getTime()
		for _, number := range numbers {
			round.clients.Go(func() {
				memory.GrowStack()
				generator.recordLag("join", announcementTime)
				round.runClient(ctx, attempt, number, announced.GetJoinDeadline())
			})
		}
	}
	if awaitCtx.Err() == nil {
		generator.countError("AwaitAttempt", err)
	}
}

func (round *round) addAttempt(ctx context.Context, id history.AttemptID) *attempt {
	attempt := round.getAttempt(id)
	round.joinedMutex.Lock()
	defer round.joinedMutex.Unlock()
	if !slices.Contains(round.joined, attempt) {
		round.joined = append(round.joined, attempt)
		attempt.attachRound(round)
		if !round.generator.Share.hasReaders() {
			round.clients.Go(func() { round.pollSurvivors(ctx, attempt) })
		}
	}
	return attempt
}

// reachPoint tells the fault injector that the round due at scheduledStart has reached point.
func (study *study) reachPoint(scheduledStart time.Duration, point workload.Trigger) {
	if hook := study.generator.Hooks.ReachRoundPoint; hook != nil {
		hook(study.Index, scheduledStart, point)
	}
}

// scheduleTask runs task in group at instant, unless ctx ends first. The wait takes no goroutine,
// because hundreds of thousands of uploads and replays wait at once.
func (round *round) scheduleTask(ctx context.Context, group *sync.WaitGroup, instant time.Duration, task func()) {
	group.Add(1)
	stopWatching := context.AfterFunc(ctx, group.Done)
	time.AfterFunc(instant-round.generator.getTime(), func() {
		if stopWatching() {
			defer group.Done()
			task()
		}
	})
}

// recordRound runs after the last client, and replaces the clients' lists with sets.
func (round *round) recordRound() {
	var (
		record     history.Round
		admitted   = roaring.New()
		isAdmitted = make([]bool, len(round.Clients))
	)
	slices.SortFunc(round.joined, func(a, b *attempt) int { return history.CompareAttemptIDs(a.id, b.id) })
	for _, attempt := range round.joined {
		if patients, clients := attempt.finishClients(); slices.Contains(clients, true) {
			record.AdmittingAttempt, admitted, isAdmitted = attempt.id, patients, clients
		}
	}
	generator := round.generator
	faults := generator.Faults.ListFaults()
	for number, id := range round.Clients {
		isExcused := !isAdmitted[number] && history.IsHospitalFaulty(generator.Workload, faults, id.Hospital, round.start, round.deadline)
		if isExcused || round.plans[number].Dropout == population.DropBeforeJoin {
			round.namedLists[number] = nil
		}
	}
	record.Denied = generator.enrollment.MergeLists(round.namedLists)
	record.Denied.AndNot(admitted)
	record.Denied = generator.Spool.StoreSet(record.Denied)
	round.namedLists = nil

	round.mutex.Lock()
	defer round.mutex.Unlock()
	round.record.Rounds[round.index] = record
}
