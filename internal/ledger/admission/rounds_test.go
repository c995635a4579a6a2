package admission

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// simulatedLeader is one of several controllers whose writes all reach the same disk.
type simulatedLeader struct {
	*Controller
	disk  *simulatedNode
	mutex sync.Mutex // guards writeTimes
	// writeTimes has the start of each write in progress, oldest first.
	writeTimes []time.Time
}

func (leader *simulatedLeader) measureBacklog() (backlog Backlog) {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if len(leader.writeTimes) > 0 {
		backlog.CommitDelay = time.Since(leader.writeTimes[0])
	}
	return backlog
}

// runRoundCall returns false if the round is shed.
func (leader *simulatedLeader) runRoundCall(t *testing.T, round Round, stage RoundStage, slotEnd time.Time) bool {
	cost, megabytes, timeout := 500.0, 4.0, 25*time.Second
	switch stage {
	case StageReserve:
		cost, timeout = 375, min(timeout, time.Until(slotEnd)-round.Period/10)
	case StageCommit:
		cost, megabytes = 550, 5
	case StageRelease:
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	round.NextSlotDelay = (time.Until(slotEnd) + 2*round.Period) % round.Period
	finishCall, err := leader.AdmitCall(ctx, Request{Priority: PriorityRound, Cost: cost, Round: round, Stage: stage})
	if err != nil {
		if stage != StageReserve {
			t.Errorf("stage %d of study %s failed after its clients had trained: %v", stage, round.Study, err)
		}
		return false
	}
	defer finishCall()
	// Calls that start at one instant would otherwise reach the disk in the scheduler's order, and a seed's result would vary.
	time.Sleep(time.Duration(testutil.Must(strconv.Atoi(round.Study)) + 1))
	leader.mutex.Lock()
	leader.writeTimes = append(leader.writeTimes, time.Now())
	leader.mutex.Unlock()
	time.Sleep(leader.disk.queueWrite(megabytes))
	leader.mutex.Lock()
	leader.writeTimes = leader.writeTimes[1:]
	leader.mutex.Unlock()
	leader.AddRoundCost(round.Study, cost, stage == StageRelease)
	return true
}

// reserveRound repeats a shed round as an aggregator does, every tenth of the period until 0.7 of it.
func (leader *simulatedLeader) reserveRound(t *testing.T, round Round, slotTime time.Time) (openTime time.Time, isReserved bool) {
	for ; time.Since(slotTime) < round.Period*7/10; time.Sleep(round.Period / 10) {
		if openTime = time.Now(); leader.FindRefusal(round) != nil || leader.AdmitRound(round) != nil {
			continue
		}
		time.Sleep(round.Period / 10)
		if leader.runRoundCall(t, round, StageReserve, slotTime.Add(round.Period)) {
			return openTime, true
		}
	}
	return time.Time{}, false
}

type consortiumResult struct {
	onTimeFraction, shedFraction     float64
	longestReservation, p99DiskDelay time.Duration
	// refusedFraction also has the rounds that were reserved after a refusal.
	refusedFraction float64
	minReleaseCount int
}

// simulateConsortium runs four slots of 150 studies on four leaders. They need 65 MB a second of disk.
func simulateConsortium(t *testing.T, disk *simulatedNode, seed uint64) consortiumResult {
	const studyCount, slotCount, period = 150, 4, 30 * time.Second
	var leaders [4]*simulatedLeader
	for index := range leaders {
		leaders[index] = &simulatedLeader{Controller: newControllerForCores(8), disk: disk}
	}
	random, startTime := rand.New(rand.NewPCG(seed, 0)), time.Now()
	var finishedStudyCount, refusedCount, shedCount, onTimeCount atomic.Int64
	longestReservations, releaseCounts := make([]time.Duration, studyCount), make([]int, studyCount)
	for index := range studyCount {
		study, leader := fmt.Sprint(index), leaders[random.IntN(len(leaders))]
		offset := time.Duration(random.Int64N(int64(period)))
		go func() {
			defer finishedStudyCount.Add(1)
			var attempt uint32
			for slot := range uint64(slotCount) {
				slotTime := startTime.Add(offset + time.Duration(slot)*period)
				if time.Since(slotTime) > period/10 {
					continue
				}
				time.Sleep(time.Until(slotTime))
				attempt++
				round := Round{Study: study, Attempt: attempt, Slot: slot + 1, Period: period, EstimatedCost: 1000}
				firstOpenTime := time.Now()
				openTime, isReserved := leader.reserveRound(t, round, slotTime)
				if !isReserved || openTime.After(firstOpenTime) {
					refusedCount.Add(1)
				}
				if !isReserved {
					shedCount.Add(1)
					continue
				}
				// Uploads close 0.6 periods after the opening and by 0.9 of the slot, or a quarter of a period after a slow reservation.
				reservationTime := time.Now()
				time.Sleep(max(min(time.Until(openTime.Add(period*6/10)), time.Until(slotTime.Add(period*9/10))), period/4))
				leader.runRoundCall(t, round, StageCommit, slotTime.Add(period))
				leader.runRoundCall(t, round, StageRelease, slotTime.Add(period))
				attempt = 0
				releaseCounts[index]++
				if time.Since(slotTime) <= period {
					onTimeCount.Add(1)
				}
				longestReservations[index] = max(longestReservations[index], time.Since(reservationTime))
			}
		}()
	}
	var diskDelays []time.Duration
	for finishedStudyCount.Load() < studyCount {
		time.Sleep(UpdateInterval)
		diskDelays = append(diskDelays, disk.queueWrite(0))
		for _, leader := range leaders {
			backlog := leader.measureBacklog()
			if len(diskDelays)%20 < 3 {
				backlog.SchedulingDelay = 5 * targetSchedulingDelay
			}
			leader.UpdateLimit(backlog)
		}
	}
	slices.Sort(diskDelays)
	return consortiumResult{
		onTimeFraction:     float64(onTimeCount.Load()) / (studyCount * slotCount),
		shedFraction:       float64(shedCount.Load()) / (studyCount * slotCount),
		refusedFraction:    float64(refusedCount.Load()) / (studyCount * slotCount),
		longestReservation: slices.Max(longestReservations),
		minReleaseCount:    slices.Min(releaseCounts),
		p99DiskDelay:       diskDelays[len(diskDelays)*99/100],
	}
}

func TestAdmittedRoundsAreOnTimeWithHalfOfTheRequiredDiskRate(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			result := simulateConsortium(t, &simulatedNode{costPerSecond: 32.5}, seed)
			t.Logf("seed %d: %+v", seed, result)
			if result.onTimeFraction < 0.44 || result.longestReservation > 35*time.Second ||
				result.p99DiskDelay > 2*time.Second || result.minReleaseCount == 0 {
				t.Error("expected onTimeFraction >= 0.44, longestReservation <= 35s, p99DiskDelay <= 2s and minReleaseCount > 0")
			}
		})
	}
}

func TestJitterAndShortStallsShedNoRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabytesPerSecond = 400
		disk := &simulatedNode{costPerSecond: megabytesPerSecond}
		for _, stallTime := range []time.Duration{20 * time.Second, 50 * time.Second, 80 * time.Second} {
			time.AfterFunc(stallTime, func() { disk.queueWrite(2 * megabytesPerSecond) })
		}
		if result := simulateConsortium(t, disk, 0); result.onTimeFraction != 1 || result.refusedFraction > 0 {
			t.Errorf("result is %+v, expected every round on time, and no refusal", result)
		}
	})
}

func TestSheddingEndsSoonAfterALongStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabytesPerSecond = 400
		disk := &simulatedNode{costPerSecond: megabytesPerSecond}
		time.AfterFunc(40*time.Second, func() { disk.queueWrite(6 * megabytesPerSecond) })
		result := simulateConsortium(t, disk, 0)
		if t.Logf("refusedFraction is %.3f", result.refusedFraction); result.refusedFraction > 0.05 {
			t.Error("expected a refusedFraction of at most 0.05")
		}
	})
}

func TestRoundsThatAStallHasShedUseTheRestOfTheirSlot(t *testing.T) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			const megabytesPerSecond = 400
			disk := &simulatedNode{costPerSecond: megabytesPerSecond}
			time.AfterFunc(40*time.Second, func() { disk.queueWrite(12 * megabytesPerSecond) })
			if result := simulateConsortium(t, disk, seed); result.shedFraction > 0 || result.onTimeFraction < 0.99 {
				t.Errorf("seed %d: result is %+v, expected shedFraction 0 and onTimeFraction >= 0.99", seed, result)
			}
		})
	}
}

func TestShedSlotIsReadmittedOnlyAfterATransientOverload(t *testing.T) {
	for delayedDuration, isReadmitted := range map[time.Duration]bool{maxTransientDuration: true, maxTransientDuration + time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			controller := NewController()
			finishSamples := func(duration time.Duration, isDelayed bool) {
				for range duration / UpdateInterval {
					time.Sleep(UpdateInterval)
					controller.rounds.finishSample(isDelayed)
				}
			}
			finishSamples(UpdateInterval, false)
			finishSamples(delayedDuration, true)
			round := Round{Study: "study", Slot: 1, Attempt: 1, Period: time.Minute, EstimatedCost: 1}
			if controller.AdmitRound(round) == nil {
				t.Fatal("the round was admitted at a capacity of zero")
			}
			if finishSamples(2*minShedDuration, false); controller.FindRefusal(round) == nil {
				t.Fatal("the round was readmitted at a capacity of zero")
			}
			finishSamples(measurementDuration, false)
			if isAdmitted := controller.FindRefusal(round) == nil && controller.AdmitRound(round) == nil; isAdmitted != isReadmitted {
				t.Errorf("after a delay of %v, isAdmitted is %t, expected %t", delayedDuration, isAdmitted, isReadmitted)
			}
		})
	}
}

func TestSheddingEndsWithinTenSecondsOfAShortFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startSimulatedNode(t, 1)
		countRefusals := func(slot uint64) (refusalCount int) {
			for index := range 20 {
				if node.AdmitRound(Round{Study: fmt.Sprint(index), Slot: slot, Period: time.Minute, EstimatedCost: 1}) != nil {
					refusalCount++
				}
			}
			return refusalCount
		}
		// The disk stalls for 10 s. The calls time out, so no measurement shows that it is fast again.
		node.queueWrite(10)
		for range 3 {
			go func() { _ = node.runCall(Request{Priority: PriorityRound}, 10*time.Second) }()
		}
		if time.Sleep(9 * time.Second); countRefusals(1) == 0 {
			t.Error("no round was shed during the stall")
		}
		if time.Sleep(11 * time.Second); countRefusals(2) > 0 {
			t.Error("a round was shed 10 s after the stall")
		}
	})
}

// startBlockedController returns a controller whose round pool is full until finishCall is called.
func startBlockedController(t *testing.T) (controller *Controller, finishCall func()) {
	controller = NewController()
	for range minRoundCallCount {
		finishCall, _ = controller.AdmitCall(t.Context(), Request{Priority: PriorityRound, Cost: 1e9})
	}
	return controller, finishCall
}

func TestRoundCallsStartInOrderOfDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, finishFirstCall := startBlockedController(t)
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
		defer cancel()
		var startedIndexes []int
		for index, request := range []Request{
			{Stage: StageReserve},
			{Stage: StageReserve, Round: Round{Attempt: 3}},
			{Stage: StageCommit, Round: Round{Period: 30 * time.Second, NextSlotDelay: 12 * time.Second}},
			{Stage: StageCommit, Round: Round{Period: 5 * time.Second, NextSlotDelay: 2 * time.Second}},
			{Stage: StageReserve, Cost: 40},
			{Stage: StageRelease},
		} {
			request.Priority, request.Cost = PriorityRound, cmp.Or(request.Cost, 4000)
			go func() {
				if finishCall, err := controller.AdmitCall(ctx, request); err == nil {
					startedIndexes = append(startedIndexes, index)
					finishCall()
				}
			}()
			synctest.Wait()
		}
		finishFirstCall()
		if synctest.Wait(); !slices.Equal(startedIndexes, []int{5, 4, 3, 2, 1, 0}) {
			t.Errorf("the calls started in the order %v, expected the reverse of their arrival", startedIndexes)
		}
	})
}

func TestSmallRoundCallsPassLargeOnesUpToALimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, _ := startBlockedController(t)
		for index := range protectedCost/maxSmallCost + 1 {
			_, err := controller.AdmitCall(t.Context(), Request{Priority: PriorityRound, Stage: StageCommit, Cost: maxSmallCost})
			if isExpectedToStart := index < protectedCost/maxSmallCost; (err == nil) != isExpectedToStart {
				t.Errorf("call %d has the error %v, expected to start: %v", index, err, isExpectedToStart)
			}
		}
	})
}

func TestLateReservationShedsItsSlotAndKeepsItsTurn(t *testing.T) {
	// A daily study tries again within the same slot.
	for period, nextSlot := range map[time.Duration]uint64{30 * time.Second: 2, 24 * time.Hour: 1} {
		synctest.Test(t, func(t *testing.T) {
			controller, _ := startBlockedController(t)
			ctx, cancel := context.WithTimeout(t.Context(), 24*time.Second)
			defer cancel()
			round, startTime := Round{Study: "study", Slot: 1, Period: period, NextSlotDelay: period, EstimatedCost: 1}, time.Now()
			_, err := controller.AdmitCall(ctx, Request{Priority: PriorityRound, Stage: StageReserve, Round: round, Cost: 400})
			expectedDelay := min(period-12*time.Second, maxPeriod)
			if time.Since(startTime) != 12*time.Second || apierror.GetRetryDelay(err) != expectedDelay || controller.FindRefusal(round) == nil {
				t.Errorf("error is %v after %v, expected a shed slot after 12s with a retry delay of %v", err, time.Since(startTime), expectedDelay)
			}
			for range minDelayedDuration / UpdateInterval {
				controller.rounds.finishSample(true)
			}
			time.Sleep(expectedDelay)
			if round.Slot = nextSlot; controller.AdmitRound(round) != nil {
				t.Errorf("with period %v, the next round was shed too", period)
			}
			if round.Study = "other"; controller.AdmitRound(round) == nil {
				t.Error("another study's round was admitted at a capacity of zero")
			}
		})
	}
}

func TestNewLeaderCreditsTheSlotsThatAnotherHasShed(t *testing.T) {
	controller := NewController()
	for range measurementDuration / UpdateInterval {
		controller.AddRoundCost("", 0.1, true)
		controller.rounds.finishSample(true)
	}
	shedCountsByAttempt := map[uint32]int{}
	for index := range uint32(40) {
		round := Round{Study: fmt.Sprint(index), Attempt: 1 + 9*(index%2), Slot: 10, Period: time.Minute, EstimatedCost: 3}
		if controller.AdmitRound(round) != nil {
			shedCountsByAttempt[round.Attempt]++
		}
	}
	if shedCountsByAttempt[1] <= 4*shedCountsByAttempt[10] {
		t.Errorf("the shed rounds by attempt are %v, expected nearly all at attempt 1", shedCountsByAttempt)
	}
}

func TestOnlyRepeatedSheddingSkipsTheAttempt(t *testing.T) {
	controller := NewController()
	finishWindow := func(isDelayed bool) {
		for range measurementDuration / UpdateInterval {
			controller.rounds.finishSample(isDelayed)
		}
	}
	finishWindow(true)
	round := Round{Study: "study", Period: time.Minute, EstimatedCost: 1}
	if round.Slot, round.Attempt = 1, 1; controller.ShedAgain(round) != nil || controller.AdmitRound(round) == nil {
		t.Errorf("slot %d was not shed with an attempt", round.Slot)
	}
	if round.Slot++; controller.ShedAgain(round) == nil || controller.FindRefusal(round) == nil {
		t.Errorf("slot %d was not shed without an attempt", round.Slot)
	}
	finishWindow(false)
	if round.Slot++; controller.ShedAgain(round) != nil || controller.AdmitRound(round) != nil {
		t.Errorf("slot %d was shed after the overload", round.Slot)
	}
}
