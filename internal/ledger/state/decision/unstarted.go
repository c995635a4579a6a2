package decision

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// takeUnreleasedStudy moves to lease one study that rebalanceStudy cannot move in time, because that needs a release. It
// takes it from the most loaded aggregator for which that is worthwhile.
func (group *Group) takeUnreleasedStudy(lease *statev1.LeaseRecord) {
	loads := group.sumLoads()
	getHolderLoad := func(study *statev1.StudyRecord) uint64 {
		return getTotalLoad(group.leases.Get(study.Incarnation), loads)
	}
	shouldMove := group.newMoveTest(lease, loads)
	movable := group.studies.Select(func(study *statev1.StudyRecord) bool {
		return study.State == studyRunning && study.Incarnation != 0 && group.canMoveBeforeRelease(study) &&
			canRunStudy(lease, study) && shouldMove(study)
	})
	if len(movable) > 0 {
		group.moveStudy(slices.MaxFunc(movable, func(left, right *statev1.StudyRecord) int {
			return cmp.Compare(getHolderLoad(left), getHolderLoad(right))
		}), lease.Incarnation)
	}
}

// canMoveBeforeRelease is true in two cases. Studies that are created together are assigned by totals that are already out
// of date, so all groups fill the same aggregators. And an overloaded aggregator may release nothing until it has fewer.
//
// Any other failed study stays, because balance would return it to an aggregator that has just reported it as stalled.
func (group *Group) canMoveBeforeRelease(study *statev1.StudyRecord) bool {
	if study.LatestAttempt == 0 {
		return study.CurrentRound == 1
	}
	return group.leases.Get(study.Incarnation).GetIsOverloaded() && study.CommittedRound == nil && group.findUndecidedAttempt(study) == nil
}
