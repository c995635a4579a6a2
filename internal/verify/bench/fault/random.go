package fault

import (
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	// minTrusteeCount is the size of the smallest committee.
	minTrusteeCount = 4
	// One fault in faultsPerLongFault outlasts every lease and reservation, and one in faultsPerPair has a
	// simultaneous fault in another role.
	faultsPerLongFault, faultsPerPair = 8, 4
	// A lost decision group stops about half of the studies of a local cluster, so a whole group is a
	// target only if min_fault_on_time_fraction is below this.
	maxWholeGroupOnTimeFraction = 0.5
)

var (
	allActions = []workload.Action{
		workload.ActionKill,
		workload.ActionPause,
		workload.ActionPartition,
		workload.ActionSlow,
		workload.ActionEmptyDisk,
		workload.ActionOldDisk,
	}
	// diskPreservingActions are for a whole group, whose data would otherwise be lost for good.
	diskPreservingActions = allActions[:4]
	allTriggers           = []workload.Trigger{
		workload.TriggerTime,
		workload.TriggerAfterAdmission,
		workload.TriggerAfterUploads,
		workload.TriggerAfterCommit,
		workload.TriggerAfterUnmask,
	}

	replicaKinds    = []workload.TargetKind{workload.TargetLedgerLeader, workload.TargetLedgerFollower, workload.TargetDecisionLeader}
	wholeGroupKinds = []workload.TargetKind{workload.TargetLedgerShard, workload.TargetDecisionGroup}
	nonLedgerKinds  = []workload.TargetKind{workload.TargetAggregator, workload.TargetTrustee, workload.TargetHospital}
)

// DrawFaults returns random faults that fill definition's duration. They stay within what the
// service promises to survive: at most one ledger target and one other target at a time, no lost
// disks in a whole group, and a gap after each fault window.
func DrawFaults(definition *workload.Workload, seed uint64) []workload.Fault {
	drawer := faultDrawer{definition: definition, root: draw.NewValue(seed, "random faults")}
	kinds := slices.Concat(replicaKinds, nonLedgerKinds)
	if threshold := definition.PassCriteria.MinFaultOnTimeFraction; threshold == nil || *threshold < maxWholeGroupOnTimeFraction {
		kinds = append(kinds, wholeGroupKinds...)
	}
	var longestPeriod workload.Seconds
	for _, group := range definition.ModelGroups {
		longestPeriod = max(longestPeriod, group.Period)
	}
	// A trigger waits up to a period for its round, and up to another for its point.
	triggerDelay := workload.Seconds(math.Ceil(float64(2 * longestPeriod)))

	faults := []workload.Fault{}
	for at := drawer.drawSeconds(5, 15); ; {
		first := drawer.drawFault(at, kinds)
		batch := []workload.Fault{first}
		if drawer.drawIndex(faultsPerPair) == 0 && !first.Target.IsWholeGroup() {
			otherKinds := replicaKinds
			if isLedgerTarget(first.Target) {
				otherKinds = nonLedgerKinds
			}
			second := drawer.drawFault(at, otherKinds)
			second.Duration = first.Duration
			batch = append(batch, second)
		}
		end := at + first.Duration
		if slices.ContainsFunc(batch, func(fault workload.Fault) bool { return fault.Trigger != workload.TriggerTime }) {
			end += triggerDelay
		}
		// The last period leaves time for a round that its dropouts keep from reaching the point.
		if end+longestPeriod > definition.Duration {
			return faults
		}
		faults = append(faults, batch...)
		at = end + workload.Seconds(history.RecoveryGracePeriod.Seconds()) + drawer.drawSeconds(0, 15)
	}
}

type faultDrawer struct {
	definition *workload.Workload
	root       draw.Value
	drawCount  int
}

func (drawer *faultDrawer) drawIndex(count int) int {
	drawer.drawCount++
	return drawer.root.Derive(drawer.drawCount).ToIndex(count)
}

// drawSeconds returns a whole number from low to high.
func (drawer *faultDrawer) drawSeconds(low, high int) workload.Seconds {
	return workload.Seconds(low + drawer.drawIndex(high-low+1))
}

func (drawer *faultDrawer) drawFault(at workload.Seconds, kinds []workload.TargetKind) workload.Fault {
	target, actions := workload.Target{Kind: kinds[drawer.drawIndex(len(kinds))]}, allActions
	switch {
	case target.IsBudgetShard():
		target.Index = drawer.drawIndex(drawer.definition.PatientCount)
	case target.Kind == workload.TargetTrustee:
		target.Index = drawer.drawIndex(minTrusteeCount)
	case target.Kind == workload.TargetHospital:
		target.Index = drawer.drawIndex(drawer.definition.HospitalCount)
	default:
		target.Index = drawer.drawIndex(len(drawer.definition.ListModels()))
	}
	if target.IsWholeGroup() {
		actions = diskPreservingActions
	}
	duration := drawer.drawSeconds(5, 25)
	if drawer.drawIndex(faultsPerLongFault) == 0 {
		duration = drawer.drawSeconds(61, 75)
	}
	return workload.Fault{
		At:       at,
		Target:   target,
		Action:   actions[drawer.drawIndex(len(actions))],
		Duration: duration,
		Trigger:  allTriggers[drawer.drawIndex(len(allTriggers))],
	}
}
