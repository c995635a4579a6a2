package decision

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
)

// takeUnstartedStudy moves to lease one study that has had no attempt, from the most loaded aggregator
// for which that is worthwhile.
//
// Studies that are created together are assigned by totals that are already out of date, so all groups
// fill the same aggregators. rebalanceStudy cannot correct that in time, because it needs a release.
func (group *Group) takeUnstartedStudy(lease *statev1.LeaseRecord) {
	loads := group.sumLoads()
	getHolderLoad := func(study *statev1.StudyRecord) uint64 {
		return getTotalLoad(group.leases.Get(study.Incarnation), loads)
	}
	shouldMove := group.newMoveTest(lease, loads)
	movable := group.studies.Select(func(study *statev1.StudyRecord) bool {
		isUnstarted := study.State == studyRunning && study.CurrentRound == 1 && study.LatestAttempt == 0
		return isUnstarted && study.Incarnation != 0 && canRunStudy(lease, study) && shouldMove(study)
	})
	if len(movable) > 0 {
		group.moveStudy(slices.MaxFunc(movable, func(left, right *statev1.StudyRecord) int {
			return cmp.Compare(getHolderLoad(left), getHolderLoad(right))
		}), lease.Incarnation)
	}
}
