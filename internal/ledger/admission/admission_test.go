package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
)

// simulatedNode is a controller in front of a disk that finishes costPerSecond, in order of arrival.
type simulatedNode struct {
	*Controller
	mutex         sync.Mutex // guards the fields below
	costPerSecond float64
	idleTime      time.Time
}

func startSimulatedNode(t *testing.T, costPerSecond float64) *simulatedNode {
	node := &simulatedNode{Controller: newControllerForCores(1), costPerSecond: costPerSecond}
	go func() {
		for transport.Sleep(t.Context(), UpdateInterval) == nil {
			delay := node.queueWrite(0)
			node.UpdateLimit(Backlog{CommitDelay: delay, SyncDelay: delay})
		}
	}()
	return node
}

// queueWrite returns the time until a write of cost is done.
func (node *simulatedNode) queueWrite(cost float64) time.Duration {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	delay := max(time.Until(node.idleTime), 0) + time.Duration(cost/node.costPerSecond*1e9)
	node.idleTime = time.Now().Add(delay)
	return delay
}

func (node *simulatedNode) runCall(request Request, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	finishCall, err := node.AdmitCall(ctx, request)
	if err != nil {
		return err
	}
	defer finishCall()
	return transport.Sleep(ctx, node.queueWrite(request.Cost))
}

// offerLoad sends request open-loop for 30 s, and returns the cost a second that succeeded in the last 20.
func (node *simulatedNode) offerLoad(request Request, costPerSecond float64) float64 {
	const warmup, duration = 10 * time.Second, 30 * time.Second
	var running sync.WaitGroup
	var successCount atomic.Int64
	for startTime := time.Now(); time.Since(startTime) < duration; {
		running.Go(func() {
			err := node.runCall(request, 5*time.Second)
			if elapsed := time.Since(startTime); err == nil && elapsed > warmup && elapsed <= duration {
				successCount.Add(1)
			}
		})
		time.Sleep(time.Duration(request.Cost / costPerSecond * 1e9))
	}
	running.Wait()
	return float64(successCount.Load()) * request.Cost / (duration - warmup).Seconds()
}

func TestGoodputStaysAtAnyCapacity(t *testing.T) {
	for capacity, loadFactor := range map[float64]float64{200: 10, 1000: 0.9, 5000: 2} {
		synctest.Test(t, func(t *testing.T) {
			goodput := startSimulatedNode(t, capacity).offerLoad(Request{Priority: PriorityNew, Cost: 20}, loadFactor*capacity)
			if expected := 0.98 * min(loadFactor, 1) * capacity; goodput < expected {
				t.Errorf("goodput is %v at %v times capacity %v, expected at least %v", goodput, loadFactor, capacity, expected)
			}
		})
	}
}

func TestGoodputStaysBehindAQueueThatIsNotMeasured(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 200
		node := &simulatedNode{Controller: newControllerForCores(1), costPerSecond: capacity}
		go func() {
			for transport.Sleep(t.Context(), UpdateInterval) == nil {
				node.UpdateLimit(Backlog{})
			}
		}()
		if goodput := node.offerLoad(Request{Priority: PriorityNew, Cost: 5}, 10*capacity); goodput < 0.98*capacity {
			t.Errorf("goodput is %v, expected the capacity of %v", goodput, capacity)
		}
	})
}

// Closed-loop callers of one tenant retry with the client library's backoff, so older calls try less often.
func TestRetriedCallIsNotStarvedByNewerCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callerCount, callsPerSecond, maxAge = 80, 8, 30 * time.Second
		node, endTime := startSimulatedNode(t, 200*callsPerSecond), time.Now().Add(2*time.Minute)
		var running sync.WaitGroup
		var starvedCount atomic.Int64
		for range callerCount {
			running.Go(func() {
				for time.Now().Before(endTime) {
					request, startTime := Request{Priority: PriorityNew, Cost: 200}, time.Now()
					for backoff := 200 * time.Millisecond; node.runCall(request, maxAge) != nil; backoff = min(2*backoff, 2*time.Second) {
						time.Sleep(RetryDelay + backoff)
						if request.Age = time.Since(startTime); request.Age > maxAge {
							starvedCount.Add(1)
							break
						}
					}
				}
			})
		}
		if running.Wait(); starvedCount.Load() > 0 {
			t.Errorf("%d calls were refused for %v, expected none", starvedCount.Load(), maxAge)
		}
	})
}

func TestSharesFollowCostAndPriority(t *testing.T) {
	const capacity = 500
	flood := Request{Tenant: "flood", Priority: PriorityNew, Cost: 30}
	for name, testCase := range map[string]struct {
		request                          Request
		offeredShare, minShare, maxShare float64
	}{
		"light tenant":  {Request{Priority: PriorityNew, Cost: 5}, 0.2, 0.195, 0.205},
		"smaller calls": {Request{Priority: PriorityNew, Cost: 5}, 2, 0.45, 0.55},
		"finishing":     {Request{Priority: PriorityFinishing, Cost: 5}, 0.8, 0.78, 0.82},
		"bulk":          {Request{Priority: PriorityBulk, Cost: 5}, 2, 0.08, 0.14},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := startSimulatedNode(t, capacity)
			var running sync.WaitGroup
			running.Go(func() { node.offerLoad(flood, 10*capacity) })
			share := node.offerLoad(testCase.request, testCase.offeredShare*capacity) / capacity
			if running.Wait(); share < testCase.minShare || share > testCase.maxShare {
				t.Errorf("%s: share is %.3f, expected %v to %v", name, share, testCase.minShare, testCase.maxShare)
			}
		})
	}
}

func TestDominantTenantGetsAShortBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 2000
		node := startSimulatedNode(t, capacity)
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { node.offerLoad(Request{Tenant: "flood", Priority: PriorityNew, Cost: 30}, 3*capacity) })
		for range 20 {
			startTime := time.Now()
			err := node.runCall(Request{Priority: PriorityNew, Cost: 1}, time.Minute)
			if duration := time.Since(startTime); err != nil || duration > targetLogDelay/3 {
				t.Errorf("another tenant's call took %v with error %v, expected at most %v", duration, err, targetLogDelay/3)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestBurstBesideAnotherTenantStartsSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newControllerForCores(8)
		_, _ = controller.AdmitCall(t.Context(), Request{Tenant: "light", Cost: 1})
		controller.UpdateLimit(Backlog{})
		for range 1000 {
			go func() { _, _ = controller.AdmitCall(t.Context(), Request{Tenant: "flood", Cost: 1}) }()
		}
		synctest.Wait()
		_, err := controller.AdmitCall(t.Context(), Request{Tenant: "light", Cost: 1})
		if cost := controller.smallPool.runningCost; err != nil || cost > 2*minCostLimit {
			t.Errorf("running cost is %v and the light tenant's error %v, expected at most %d and none", cost, err, 2*minCostLimit)
		}
	})
}

// The burst needs 400 calls in progress, six times the minimum.
func TestBurstIsAdmittedAsFastAsItsCallsEndPromptly(t *testing.T) {
	for callDuration, expectsGrowth := range map[time.Duration]bool{20 * time.Millisecond: true, promptCallDuration: false} {
		synctest.Test(t, func(t *testing.T) {
			controller := newControllerForCores(8)
			_, _ = controller.AdmitCall(t.Context(), Request{Tenant: "light", Cost: 1})
			controller.UpdateLimit(Backlog{})
			for range 3000 {
				go func() {
					if finishCall, err := controller.AdmitCall(t.Context(), Request{Tenant: "flood", Cost: 1}); err == nil {
						time.Sleep(callDuration)
						finishCall()
					}
				}()
				time.Sleep(callDuration / 400)
			}
			synctest.Wait()
			controller.mutex.Lock()
			if pool := controller.smallPool; (pool.waitingCount == 0) != expectsGrowth || (pool.limit.value > minCostLimit) != expectsGrowth {
				t.Errorf("with calls of %v the limit is %v and %d calls wait, expected growth: %t",
					callDuration, pool.limit.value, pool.waitingCount, expectsGrowth)
			}
			controller.mutex.Unlock()
			time.Sleep(2 * maxQueueDelay)
		})
	}
}

func TestBurstOfDownloadsDoesNotDelaySmallCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newControllerForCores(8)
		_, _ = controller.AdmitCall(t.Context(), Request{Tenant: "light", Cost: 1})
		_, _ = controller.AdmitCall(t.Context(), Request{Tenant: "downloads", Cost: 1e4})
		for index := range 500 {
			if _, err := controller.AdmitCall(t.Context(), Request{Tenant: fmt.Sprint(index % 10), Cost: 1}); err != nil {
				t.Fatalf("small call %d has the error %v, expected to start at once", index, err)
			}
		}
	})
}

func TestRefusalNamesItsResourceAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.UpdateLimit(Backlog{ApplyDelay: time.Second})
		large := Request{Method: "EnrollPatients", Tenant: "hospital-1", Cost: 1e6, UnreadBytes: maxUnreadBytes}
		finishCall, _ := controller.AdmitCall(t.Context(), large)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			if _, err := controller.AdmitCall(ctx, large); !errors.Is(err, context.Canceled) {
				t.Errorf("the waiting call's error is %v, expected its cancellation", err)
			}
		}()
		synctest.Wait()
		startTime := time.Now()
		_, err := controller.AdmitCall(t.Context(), large)
		detail := apierror.GetDetail(err)
		if detail.GetResource() != pomonav1.Resource_RESOURCE_APPLY || detail.GetRetryAfterMs() == 0 {
			t.Errorf("error is %v, expected a refusal for apply with a retry delay", err)
		}
		for _, other := range []Request{{Cost: 1}, {Tenant: "hospital-2", Cost: 1e6}, {Priority: PriorityRound, Cost: 1e6}} {
			if _, err := controller.AdmitCall(t.Context(), other); err != nil || time.Since(startTime) != 0 {
				t.Errorf("%+v has error %v after %v, expected to start at once", other, err, time.Since(startTime))
			}
		}
		cancel()
		synctest.Wait()
		if finishCall(); controller.largePool.runningCountsByTenant[large.Tenant] != 0 {
			t.Error("the canceled call was started")
		}
		if shed := controller.ListShedWork(); len(shed) != 1 || shed[0].Tenant != large.Tenant || shed[0].RefusalCount != 1 {
			t.Errorf("shed work is %v, expected one refusal of %s", shed, large.Tenant)
		}
		if time.Sleep(2 * shedding.ReportDuration); len(controller.ListShedWork()) != 0 {
			t.Errorf("shed work is %v after the overload, expected none", controller.ListShedWork())
		}
	})
}

// Sixty large studies and a small one run on a node whose capacity falls to half of their demand, and returns.
func TestRoundsAreShedWholeAndInTurn(t *testing.T) {
	const studyCount, period, roundCost = 60, 30 * time.Second, 1000.0
	const firstSlowSlot, slowSlotCount, slotCount = 3, 12, 22
	demand := studyCount * roundCost / period.Seconds()
	synctest.Test(t, func(t *testing.T) {
		node, startTime := startSimulatedNode(t, 2*demand), time.Now()
		for slot, capacity := range map[time.Duration]float64{firstSlowSlot: demand / 2, firstSlowSlot + slowSlotCount: 2 * demand} {
			time.AfterFunc(slot*period, func() {
				node.mutex.Lock()
				defer node.mutex.Unlock()
				node.costPerSecond = capacity
			})
		}
		var running sync.WaitGroup
		for index := range studyCount + 1 {
			cost, minReleaseCount := roundCost, slowSlotCount*2/5
			if index == studyCount {
				cost, minReleaseCount = roundCost/10, slowSlotCount
			}
			running.Go(func() {
				releaseCount, attempt := 0, uint32(0)
				for slot := uint64(1); slot <= slotCount; slot++ {
					time.Sleep(time.Until(startTime.Add(time.Duration(slot)*period + time.Duration(index)*period/studyCount)))
					attempt++
					round := Round{Study: fmt.Sprint(index), Attempt: attempt, Slot: slot, Period: period, EstimatedCost: cost}
					refusal := node.AdmitRound(round)
					if refusal != nil {
						if slot < firstSlowSlot || slot > firstSlowSlot+slowSlotCount+1 {
							t.Errorf("slot %d of study %d was shed without an overload", slot, index)
						}
						continue
					}
					attempt = 0
					time.Sleep(period / 2)
					err := node.runCall(Request{Priority: PriorityRound, Cost: cost}, 25*time.Second)
					node.AddRoundCost(fmt.Sprint(index), cost, true)
					if err != nil {
						t.Errorf("slot %d of study %d was opened and then failed: %v", slot, index, err)
					} else if slot >= firstSlowSlot && slot < firstSlowSlot+slowSlotCount {
						releaseCount++
					}
				}
				if releaseCount < minReleaseCount {
					t.Errorf("study %d released %d rounds, expected at least %d", index, releaseCount, minReleaseCount)
				}
			})
		}
		running.Wait()
	})
}

func TestLogMeterMeasuresTheOldestPendingEntry(t *testing.T) {
	var meter logMeter
	for second, step := range []struct {
		isLeader                             bool
		lastIndex, commitIndex, appliedIndex uint64
		expectedCommit, expectedApply        time.Duration
	}{
		{true, 5, 4, 4, 0, 0},
		{true, 9, 4, 4, time.Second, 0},
		{true, 12, 6, 4, time.Second, 0},
		{true, 15, 12, 5, 0, time.Second},
		{false, 15, 12, 5, 0, 0},
	} {
		status := replication.Status{LastIndex: step.lastIndex, CommitIndex: step.commitIndex, AppliedIndex: step.appliedIndex}
		status.IsLeader = step.isLeader
		commit, apply := meter.measureDelays([]replication.Status{status}, time.Unix(int64(second), 0))
		if commit != step.expectedCommit || apply != step.expectedApply {
			t.Errorf("delays are %v and %v after %+v", commit, apply, step)
		}
	}
}

func TestPeerMeterCountsOnlyActiveVotersThatLead(t *testing.T) {
	for name, testCase := range map[string]struct {
		otherLeaderID uint64
		isActive      bool
		voters        []uint64
		expectedDelay time.Duration
	}{
		"leader":   {2, true, []uint64{1, 2}, time.Second},
		"follower": {3, true, []uint64{1, 2}, 0},
		"inactive": {2, false, []uint64{1, 2}, 0},
		"learner":  {2, true, []uint64{1}, 0},
	} {
		statuses := []replication.Status{{GroupID: 1, LastIndex: 9, Voters: testCase.voters}, {GroupID: 2}}
		statuses[0].Followers = []replica.FollowerStatus{{NodeID: 2, MatchIndex: 8, IsActive: testCase.isActive}}
		statuses[0].LeaderID, statuses[1].LeaderID = 1, testCase.otherLeaderID
		var meter peerMeter
		meter.measureDelay(statuses, nil, time.Unix(0, 0))
		if delay := meter.measureDelay(statuses, nil, time.Unix(1, 0)); delay != testCase.expectedDelay {
			t.Errorf("%s: delay is %v, expected %v", name, delay, testCase.expectedDelay)
		}
	}
}
