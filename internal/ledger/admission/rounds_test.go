package admission

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const reservationCost = 950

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

func (leader *simulatedLeader) runRoundCall(t *testing.T, study string, cost, megabytes float64, isLastCall bool) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	callTime := time.Now()
	request := Request{Priority: PriorityRound, Cost: cost, IsReservation: cost == reservationCost}
	finishCall, err := leader.AdmitCall(ctx, request)
	if err != nil {
		t.Errorf("a call of an open round of study %s failed: %v", study, err)
		return
	}
	defer finishCall()
	leader.mutex.Lock()
	leader.writeTimes = append(leader.writeTimes, time.Now())
	leader.mutex.Unlock()
	time.Sleep(leader.disk.queueWrite(megabytes))
	leader.mutex.Lock()
	leader.writeTimes = leader.writeTimes[1:]
	leader.mutex.Unlock()
	leader.AddRoundCost(study, cost, time.Since(callTime), isLastCall)
}

type consortiumResult struct {
	onTimeFraction, shedFraction     float64
	longestReservation, p99DiskDelay time.Duration
}

// simulateConsortium runs four slots of 150 studies on four leaders. They need 65 MB a second of disk.
func simulateConsortium(t *testing.T, disk *simulatedNode, seed uint64) consortiumResult {
	const studyCount, slotCount, period = 150, 4, 30 * time.Second
	var leaders [4]*simulatedLeader
	for index := range leaders {
		leaders[index] = &simulatedLeader{Controller: newControllerForCores(8), disk: disk}
	}
	random, startTime := rand.New(rand.NewPCG(seed, 0)), time.Now()
	var finishedStudyCount, shedCount, onTimeCount atomic.Int64
	longestReservations := make([]time.Duration, studyCount)
	for index := range studyCount {
		study, leader := fmt.Sprint(index), leaders[random.IntN(len(leaders))]
		offset := time.Duration(random.Int64N(int64(period)))
		go func() {
			defer finishedStudyCount.Add(1)
			for slot := range uint64(slotCount) {
				slotTime := startTime.Add(offset + time.Duration(slot)*period)
				if time.Since(slotTime) > period/10 {
					continue
				}
				time.Sleep(time.Until(slotTime))
				round := Round{Study: study, Slot: slot + 1, Period: period, EstimatedCost: 1000}
				if leader.AdmitRound(round) != nil {
					shedCount.Add(1)
					continue
				}
				time.Sleep(2 * time.Second)
				leader.runRoundCall(t, study, reservationCost, 4, false)
				reservationTime := time.Now()
				time.Sleep(13 * time.Second)
				leader.runRoundCall(t, study, 550, 5, false)
				leader.runRoundCall(t, study, 500, 4, true)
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
		longestReservation: slices.Max(longestReservations),
		p99DiskDelay:       diskDelays[len(diskDelays)*99/100],
	}
}

func TestAdmittedRoundsAreOnTimeWithHalfOfTheRequiredDiskRate(t *testing.T) {
	for seed := range uint64(5) {
		synctest.Test(t, func(t *testing.T) {
			result := simulateConsortium(t, &simulatedNode{costPerSecond: 32.5}, seed)
			t.Logf("seed %d: onTimeFraction %.3f, shedFraction %.3f, longestReservation %v, p99DiskDelay %v",
				seed, result.onTimeFraction, result.shedFraction, result.longestReservation, result.p99DiskDelay)
			if result.onTimeFraction < 0.44 || result.longestReservation > 35*time.Second ||
				result.p99DiskDelay > 2*time.Second {
				t.Error("expected onTimeFraction >= 0.44, longestReservation <= 35s and p99DiskDelay <= 2s")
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
		if result := simulateConsortium(t, disk, 0); result.onTimeFraction != 1 {
			t.Errorf("result is %+v, expected every round on time", result)
		}
	})
}

func TestSheddingEndsSoonAfterALongStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const megabytesPerSecond = 400
		disk := &simulatedNode{costPerSecond: megabytesPerSecond}
		time.AfterFunc(40*time.Second, func() { disk.queueWrite(6 * megabytesPerSecond) })
		result := simulateConsortium(t, disk, 0)
		if t.Logf("shedFraction is %.3f", result.shedFraction); result.shedFraction > 0.05 {
			t.Error("expected a shedFraction of at most 0.05")
		}
	})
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
