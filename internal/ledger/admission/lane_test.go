package admission

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// simulatedGroup is a decision group that node 1 leads. Each of its commits takes commitLatency.
type simulatedGroup struct {
	commitLatency time.Duration
	voters        []uint64
	shedCount     atomic.Int64
}

// runRound counts the round in shedCount if controller refuses it or one of its calls.
func (group *simulatedGroup) runRound(t *testing.T, controller *Controller, round Round) {
	time.Sleep(group.commitLatency)
	if controller.AdmitRound(round) != nil {
		group.shedCount.Add(1)
		return
	}
	for _, stage := range []RoundStage{StageReserve, StageCommit, StageRelease} {
		time.Sleep(round.Period / 10)
		finishCall, err := controller.AdmitCall(t.Context(), Request{Priority: PriorityRound, Cost: 375, Round: round, Stage: stage})
		if err != nil {
			group.shedCount.Add(1)
			return
		}
		time.Sleep(group.commitLatency)
		controller.AddRoundCost(round.Study, 375, stage == StageRelease)
		finishCall()
	}
}

// countShedRounds runs 4 slots of 12 studies in each of two decision groups with different followers. The first
// group's commits take slowLatency. It returns the number of each group's rounds that were shed.
func countShedRounds(t *testing.T, slowLatency time.Duration) (slowCount, otherCount int64) {
	const studyCount, slotCount, period = 24, 4, 20 * time.Second
	groups := []*simulatedGroup{
		{commitLatency: slowLatency, voters: []uint64{1, 4, 5}}, {commitLatency: 11 * time.Millisecond, voters: []uint64{1, 2, 3}},
	}
	synctest.Test(t, func(t *testing.T) {
		controller, startTime := newControllerForCores(8), time.Now()
		var studies sync.WaitGroup
		defer studies.Wait()
		for index := range studyCount {
			studies.Go(func() {
				for slot := range uint64(slotCount) {
					time.Sleep(time.Until(startTime.Add(time.Duration(index)*period/studyCount + time.Duration(slot)*period)))
					groups[index%2].runRound(t, controller,
						Round{
							Study: fmt.Sprint(index), Group: sharding.MakeDecisionGroupID(uint32(index % 2)),
							Attempt: 1, Slot: slot + 1, Period: period, NextSlotDelay: period, EstimatedCost: 750,
						})
				}
			})
		}
		// Each group appends one entry in each interval, as its clock does.
		var meter logMeter
		for index := uint64(1000); time.Since(startTime) < 2*slotCount*period; index++ {
			time.Sleep(UpdateInterval)
			statuses := make([]replication.Status, len(groups))
			for id, group := range groups {
				status := &statuses[id]
				status.GroupID, status.IsLeader, status.Voters = uint32(sharding.MakeDecisionGroupID(uint32(id))), true, group.voters
				status.LastIndex, status.CommitIndex = index, index-uint64(group.commitLatency/UpdateInterval)
				status.AppliedIndex = status.CommitIndex
			}
			var backlog Backlog
			backlog.CommitDelay, backlog.ApplyDelay = meter.measureDelays(statuses, time.Now())
			backlog.DelaysBySlowGroup = meter.listSlowDecisionGroups(time.Now())
			controller.UpdateLimit(backlog)
		}
	})
	return groups[0].shedCount.Load(), groups[1].shedCount.Load()
}

func TestSlowDecisionGroupShedsNoRoundOfAnother(t *testing.T) {
	if slowCount, otherCount := countShedRounds(t, 11*time.Millisecond); slowCount+otherCount > 0 {
		t.Fatalf("%d rounds were shed without a slow group, expected none", slowCount+otherCount)
	}
	if slowCount, otherCount := countShedRounds(t, 1501*time.Millisecond); slowCount == 0 || slowCount == 48 || otherCount > 0 {
		t.Errorf("%d of the slow group's 48 rounds and %d of the other's were shed, expected some and none", slowCount, otherCount)
	}
}

func TestLaneOfARecoveredGroupIsRemovedWithItsStudies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, round := newControllerForCores(8), Round{Study: "study", Group: sharding.MakeDecisionGroupID(0), Attempt: 1}
		controller.UpdateLimit(Backlog{DelaysBySlowGroup: map[sharding.GroupID]time.Duration{round.Group: time.Second}})
		if refusal := controller.AdmitRound(round); refusal != nil {
			t.Fatal(refusal)
		}
		for _, expectedCount := range []int{1, 0} {
			controller.UpdateLimit(Backlog{LedGroups: []sharding.GroupID{round.Group}})
			if len(controller.groupLanes) != expectedCount || controller.selectLane(round.Group) != &controller.roundLane {
				t.Errorf("%d slow lanes remain, expected %d that get no new round", len(controller.groupLanes), expectedCount)
			}
			time.Sleep(2 * studyRetention)
		}
	})
}
