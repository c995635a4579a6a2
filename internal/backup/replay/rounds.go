package replay

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// holdDelayMargin is added to a study's upload_timeout to bound the time from an attempt's opening to its holds.
// It covers the difference between two nodes' clocks, and an outage in between.
const holdDelayMargin = 5 * time.Minute

// boundUnrecordedRounds sets the rounds that the study skips, and adds the cost of those that a shard may lack. The study is
// as its decision group's log has it, which can end before or after a shard's.
func (state *restoration) boundUnrecordedRounds(decisionGroup *group, study *pomonav1.Study, studyRestore *statev1.StudyRestore) error {
	boundCount := min(state.plan.Bound.RoundCount, studyspec.MaxRoundCount)
	if boundCount == 0 {
		return nil
	}
	// An ended study needs no valid specification unless it is charged.
	var fields pomonav1.StudySpec
	if err := proto.Unmarshal(study.Spec, &fields); err != nil {
		return fmt.Errorf("decode the specification of study %q: %w", study.Name, err)
	}
	// A paused study may have been resumed in the missing part.
	mayContinue := study.State == pomonav1.StudyState_STUDY_STATE_RUNNING || study.State == pomonav1.StudyState_STUDY_STATE_PAUSED
	// A round that a shard lacks is one of its unsettled decisions, and did not open long before its log ends.
	var unsettledCount uint64
	for _, shard := range state.shards {
		position := shard.queuePositions[decisionGroup.id.GetIndex()].Load()
		unsettledCount = max(unsettledCount, decisionGroup.recovery.CountDecisionsFrom(shard.id.GetIndex(), position))
	}
	sinceUnixMs := state.plan.EarliestShardEndUnixMs - (fields.UploadTimeout.AsDuration() + holdDelayMargin).Milliseconds()
	recentRound := decisionGroup.recovery.FindFirstRecentRound(study.Name, sinceUnixMs, unsettledCount)
	if !mayContinue && recentRound > study.CurrentRound {
		return nil
	}
	spec, err := studyspec.Parse(study.Spec)
	if err != nil {
		return err
	}
	costs := roundCosts{spec, map[studyspec.Mechanism][]uint64{}}

	// A shard may lack chargedCount consecutive rounds from firstRound to lastRound. Those from nextRound on are unopened.
	firstRound, nextRound, chargedCount := study.CurrentRound, study.CurrentRound, boundCount
	if study.ReleasePending || study.UndecidedState != pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED {
		// An attempt opens before its holds, and its retry can have other patients.
		nextRound, chargedCount = nextRound+1, chargedCount+1
	}
	firstRound -= min(boundCount, firstRound-min(recentRound, firstRound))
	lastRound := min(nextRound-1, spec.GetRoundCount())
	if mayContinue {
		lastRound = min(nextRound-1+boundCount, spec.GetRoundCount())
		skippedUnitsByOrder, err := costs.sumRange(nextRound, lastRound)
		if err != nil {
			return err
		}
		studyRestore.UnrecordedRoundCount = lastRound + 1 - nextRound
		for _, policy := range state.policies {
			studyRestore.UnrecordedCostUnits = append(studyRestore.UnrecordedCostUnits, skippedUnitsByOrder[policy.Order])
		}
	}
	unitsByOrder, err := costs.sumCostliestRange(firstRound, lastRound, min(chargedCount, lastRound+1-firstRound))
	if err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.unrecordedUnitsByOrder = accounting.AddUnitLists(state.unrecordedUnitsByOrder, unitsByOrder)
	return nil
}

// roundCosts computes the costs of a study's rounds, by order.
type roundCosts struct {
	spec             *studyspec.Spec
	unitsByMechanism map[studyspec.Mechanism][]uint64
}

// sumCostliestRange returns the highest cost of roundCount consecutive rounds from firstRound to lastRound.
func (costs roundCosts) sumCostliestRange(firstRound, lastRound, roundCount uint64) ([]uint64, error) {
	// A range has the most evaluations if it starts with one, and the fewest if it starts after one.
	interval := max(1, costs.spec.GetEvaluation().GetInterval())
	evaluationRound := (firstRound + interval - 1) / interval * interval
	maxUnitsByOrder := make([]uint64, accounting.MaxOrder+1)
	for _, startRound := range []uint64{firstRound, evaluationRound, evaluationRound + 1} {
		startRound = min(startRound, lastRound+1-roundCount)
		unitsByOrder, err := costs.sumRange(startRound, startRound+roundCount-1)
		if err != nil {
			return nil, err
		}
		for order, units := range unitsByOrder {
			maxUnitsByOrder[order] = max(maxUnitsByOrder[order], units)
		}
	}
	return maxUnitsByOrder, nil
}

func (costs roundCosts) sumRange(firstRound, lastRound uint64) (unitsByOrder []uint64, err error) {
	unitsByOrder = make([]uint64, accounting.MaxOrder+1)
	for _, rounds := range costs.spec.SplitRounds(firstRound, lastRound) {
		roundUnits := costs.unitsByMechanism[rounds.Mechanism]
		if roundUnits == nil {
			roundUnits = make([]uint64, accounting.MaxOrder+1)
			for order := accounting.MinOrder; order <= accounting.MaxOrder; order++ {
				if roundUnits[order], err = rounds.ComputeCostUnits(order); err != nil {
					return nil, err
				}
			}
			costs.unitsByMechanism[rounds.Mechanism] = roundUnits
		}
		for order, units := range roundUnits {
			unitsByOrder[order] = accounting.AddUnits(unitsByOrder[order], accounting.MultiplyUnits(units, rounds.Count))
		}
	}
	return unitsByOrder, nil
}
