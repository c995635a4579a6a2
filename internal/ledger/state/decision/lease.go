package decision

import (
	"cmp"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// A lease belongs to one incarnation of an aggregator, and covers all the
// studies that the group has assigned to it. Safety does not depend on the
// aggregator's clock: ending a lease aborts its undecided attempts in the same
// log entry, and a commit of an aborted attempt is rejected.
const (
	// LeaseDurationMs is how long a lease lasts after its last renewal.
	LeaseDurationMs = 5_000
	// reportedLeaseMs is what remains of a lease that a peer reports as stopped. It exceeds the interval of renewals.
	reportedLeaseMs = 600

	maxLeaseCount = 4096
	// maxSpareLeaseCount bounds the leases that cover no study, so that renewals
	// do not grow with aggregators times groups.
	maxSpareLeaseCount = 8
	// MaxLeasePeerCount is the number of peers that an aggregator watches, and so the number that watch it. Several
	// are needed because a site's aggregators stop together.
	MaxLeasePeerCount = 4
	// maxOtherLoad keeps sums of loads from overflowing.
	maxOtherLoad = 1 << 56
	// From cluster version 5, an aggregator's load may exceed another's by 1/toleratedLoadDivisor of itself without a move.
	toleratedLoadDivisor = 8
)

func (group *Group) renewLease(command *statev1.RenewLease) *statev1.DecisionResult {
	request := command.Request
	incarnation := request.GetIncarnation()
	lease := group.leases.Get(incarnation)
	switch {
	case incarnation == 0:
		return reject(apierror.InvalidArgument, "incarnation is 0, expected a random nonzero value")
	case lease != nil && lease.AggregatorName != command.AggregatorName:
		return reject(apierror.Conflict, "incarnation %#x belongs to aggregator %q", incarnation, lease.AggregatorName)
	case lease == nil && group.leases.Len() >= maxLeaseCount:
		return reject(apierror.Overloaded, "decision group %d has %d leases", group.id, group.leases.Len())
	case request.Mode == pomonav1.LeaseMode_LEASE_MODE_ENDED:
		group.endLease(incarnation, stateAborted, "the aggregator shut down")
		group.assignStudies()
		return &statev1.DecisionResult{}
	}

	isDraining := request.Mode == pomonav1.LeaseMode_LEASE_MODE_DRAINING
	group.leases.Set(incarnation, &statev1.LeaseRecord{
		Incarnation:    incarnation,
		AggregatorName: command.AggregatorName,
		Address:        request.Address,
		DeadlineMs:     group.nowMs + LeaseDurationMs,
		AwaitsClock:    group.hasThirdVersion(),
		Draining:       isDraining,
		OtherLoad:      min(request.OtherLoad, maxOtherLoad),
		DefersMoves:    request.DefersMoves,
		AwaitsClient:   request.AwaitsClient,

		LacksEvaluationSum: command.LacksEvaluationSum,
		HasFifthVersion:    command.HasFifthVersion,
	})
	if isDraining || command.LacksEvaluationSum {
		for _, study := range group.selectLeasedStudies(incarnation) {
			isIdle := study.CommittedRound == nil && group.findUndecidedAttempt(study) == nil
			// A lease from before cluster version 4 may have taken a study before its first renewal with LacksEvaluationSum.
			if isDraining && isIdle || !canRunStudy(group.leases.Get(incarnation), study) {
				group.moveStudy(study, 0)
			}
		}
	}
	for _, stopped := range request.StoppedIncarnations {
		switch reported := group.leases.Get(stopped); {
		case stopped == incarnation || reported == nil:
		case !group.hasFifthVersion():
			group.endLease(stopped, stateExpired, "the aggregator's process exited")
		case lease != nil && reported.DeadlineMs > group.nowMs+reportedLeaseMs:
			// A refused connection may come from a firewall, or from the caller's own network, which is likely if the caller's
			// lease had expired. So the peer's next renewal overrules the report.
			reported.DeadlineMs, reported.AwaitsClock = group.nowMs+reportedLeaseMs, true
			group.leases.Set(stopped, reported)
		}
	}
	group.moveStalledStudies(incarnation, request.StalledStudies)
	group.assignStudies()

	if request.AcceptsUnstartedStudy && !isDraining {
		group.takeUnstartedStudy(group.leases.Get(incarnation))
	}
	studies, loads := group.selectLeasedStudies(incarnation), group.sumLoads()
	if len(studies) == 0 && !group.isNeededAsSpare(group.leases.Get(incarnation), loads) {
		group.leases.Delete(incarnation)
		return &statev1.DecisionResult{LeaseDeclined: true}
	}
	result := group.describeStudies(studies...)
	result.LeaseLoad = loads[incarnation]
	for _, study := range result.Studies {
		study.Spec, study.SpentUnits = nil, nil
		study.Project, study.GrantUnits, study.FailureReason = "", nil, ""
		study.Tuning, study.CommittedTuning = nil, nil
	}
	if request.ListsPeers {
		group.describePeers(incarnation, result)
	}
	return result
}

// describePeers adds to result the leases that follow incarnation in a cycle of all, so each lease is the peer of equally many.
func (group *Group) describePeers(incarnation uint64, result *statev1.DecisionResult) {
	others := group.leases.Select(func(lease *statev1.LeaseRecord) bool { return lease.Incarnation != incarnation })
	slices.SortFunc(others, compareInCycleAfter(incarnation))
	for _, lease := range others {
		if len(result.LeasePeers) < MaxLeasePeerCount {
			result.LeasePeers = append(result.LeasePeers,
				&pomonav1.LeasePeer{Incarnation: lease.Incarnation, Name: lease.AggregatorName, Address: lease.Address})
		}
		if lease.AwaitsClient && len(result.ProbeAddresses) < MaxLeasePeerCount {
			result.ProbeAddresses = append(result.ProbeAddresses, lease.Address)
		}
	}
}

// compareInCycleAfter orders leases by incarnation, starting after the given one and wrapping around.
func compareInCycleAfter(incarnation uint64) func(left, right *statev1.LeaseRecord) int {
	return func(left, right *statev1.LeaseRecord) int {
		return cmp.Compare(left.Incarnation-incarnation, right.Incarnation-incarnation)
	}
}

// isNeededAsSpare reports whether lease is among the least loaded of those that
// cover no study. Each group breaks ties in a different order.
func (group *Group) isNeededAsSpare(lease *statev1.LeaseRecord, loads map[uint64]uint64) bool {
	const multiplier = 0x9e3779b97f4a7c15
	getRank := func(lease *statev1.LeaseRecord) uint64 {
		return (lease.Incarnation ^ uint64(group.id)*multiplier) * multiplier
	}
	better := group.leases.Select(func(other *statev1.LeaseRecord) bool {
		_, hasStudies := loads[other.Incarnation]
		return !hasStudies && !other.Draining &&
			cmp.Or(cmp.Compare(other.OtherLoad, lease.OtherLoad), cmp.Compare(getRank(other), getRank(lease))) < 0
	})
	return len(better) < maxSpareLeaseCount
}

func (group *Group) expireLeases() {
	expired := group.leases.Select(func(lease *statev1.LeaseRecord) bool { return lease.DeadlineMs <= group.nowMs })
	for _, lease := range expired {
		group.endLease(lease.Incarnation, stateExpired, "the aggregator's lease expired")
	}
	if len(expired) > 0 {
		group.assignStudies()
	}
}

func (group *Group) endLease(incarnation uint64, attemptState pomonav1.OutcomeState, reason string) {
	group.leases.Delete(incarnation)
	for _, study := range group.selectLeasedStudies(incarnation) {
		group.abortUndecidedAttempt(study, attemptState, reason)
		group.moveStudy(study, 0)
	}
}

func (group *Group) selectLeasedStudies(incarnation uint64) []*statev1.StudyRecord {
	return group.studies.Select(func(study *statev1.StudyRecord) bool { return study.Incarnation == incarnation })
}

func (group *Group) moveStudy(study *statev1.StudyRecord, incarnation uint64) {
	study.Incarnation = incarnation
	if group.hasThirdVersion() {
		study.AssignmentNumber++
	}
	group.saveStudy(study)
}

// moveStalledStudies passes those of names that incarnation holds to the next aggregator in a cycle, so that a study
// reaches one that works however many do not. The only aggregator keeps its studies.
func (group *Group) moveStalledStudies(incarnation uint64, names []string) {
	for _, name := range names {
		study := group.studies.Get(name)
		if study.GetIncarnation() != incarnation {
			continue
		}
		others := slices.DeleteFunc(group.listCandidates(study), func(lease *statev1.LeaseRecord) bool { return lease.Incarnation == incarnation })
		if len(others) == 0 {
			continue
		}
		next := slices.MinFunc(others, compareInCycleAfter(incarnation))
		group.abortUndecidedAttempt(study, stateAborted, "the aggregator could not advance the study")
		group.moveStudy(study, next.Incarnation)
	}
}

// canRunStudy is false for an aggregator that cannot parse study, and so would leave a charged round unreleased, or that
// would ignore its tuning.
func canRunStudy(lease *statev1.LeaseRecord, study *statev1.StudyRecord) bool {
	if study.Definition.HasThirdFormat || study.Tuning != nil {
		return lease.HasFifthVersion
	}
	return !lease.LacksEvaluationSum || study.Definition.EvaluationInterval == 0
}

func needsAggregator(study *statev1.StudyRecord) bool {
	return study.State == studyRunning && !isQueued(study) || study.CommittedRound != nil
}

// assignStudies gives each study that needs an aggregator to a lightly loaded one.
func (group *Group) assignStudies() {
	unassigned := group.studies.Select(func(study *statev1.StudyRecord) bool { return study.Incarnation == 0 && needsAggregator(study) })
	if len(unassigned) == 0 {
		return
	}
	loads := group.sumLoads()
	for _, study := range unassigned {
		if incarnation := group.selectAggregator(loads, study); incarnation != 0 {
			group.moveStudy(study, incarnation)
			loads[incarnation] += study.Definition.Load
		}
	}
}

// rebalanceStudy moves a study if that is worthwhile. It runs at a
// release, when the new aggregator has the most time before the next round.
func (group *Group) rebalanceStudy(study *statev1.StudyRecord) {
	if study.Incarnation == 0 {
		return
	}
	loads := group.sumLoads()
	candidates := slices.DeleteFunc(group.listCandidates(study), (*statev1.LeaseRecord).GetDefersMoves)
	if len(candidates) == 0 {
		return
	}
	if lease := findLeastLoaded(candidates, loads); group.newMoveTest(lease, loads)(study) {
		group.moveStudy(study, lease.Incarnation)
	}
}

// newMoveTest returns a function that reports whether an assigned study should move to lease for balance.
//
// A move makes each of the study's hospitals locate it, connect and download the whole model. Without a tolerance, a small
// study would move at most releases, because its load is less than the error in the out-of-date totals.
func (group *Group) newMoveTest(lease *statev1.LeaseRecord, loads map[uint64]uint64) func(*statev1.StudyRecord) bool {
	hasTolerance := group.hasFifthVersion()
	return func(study *statev1.StudyRecord) bool {
		holderLoad, minDifference := getTotalLoad(group.leases.Get(study.Incarnation), loads), study.Definition.Load
		if hasTolerance {
			minDifference = max(minDifference, holderLoad/toleratedLoadDivisor)
		}
		return getTotalLoad(lease, loads)+minDifference < holderLoad
	}
}

// sumLoads returns the load of this group's studies on each incarnation.
func (group *Group) sumLoads() map[uint64]uint64 {
	loads := map[uint64]uint64{}
	for study := range group.studies.IterateUnordered() {
		loads[study.Incarnation] += study.Definition.Load
	}
	return loads
}

// getTotalLoad returns an aggregator's load in all decision groups.
func getTotalLoad(lease *statev1.LeaseRecord, loads map[uint64]uint64) uint64 {
	return lease.OtherLoad + loads[lease.Incarnation]
}

// listCandidates returns the leases that accept study. Each group starts from
// a different offset, so that their choices among equals do not coincide.
func (group *Group) listCandidates(study *statev1.StudyRecord) []*statev1.LeaseRecord {
	candidates := group.leases.Select(func(lease *statev1.LeaseRecord) bool { return !lease.Draining && canRunStudy(lease, study) })
	offset := int(group.id) % max(len(candidates), 1)
	return slices.Concat(candidates[offset:], candidates[:offset])
}

func findLeastLoaded(candidates []*statev1.LeaseRecord, loads map[uint64]uint64) *statev1.LeaseRecord {
	return slices.MinFunc(candidates, func(left, right *statev1.LeaseRecord) int {
		return cmp.Compare(getTotalLoad(left, loads), getTotalLoad(right, loads))
	})
}

// selectAggregator returns the incarnation for an unassigned study, or 0. Totals
// within its load of the least count as equal: after a crash all groups choose at
// once, and would otherwise choose the same aggregator.
func (group *Group) selectAggregator(loads map[uint64]uint64, study *statev1.StudyRecord) uint64 {
	candidates := group.listCandidates(study)
	if len(candidates) == 0 {
		return 0
	}
	if reachable := slices.DeleteFunc(slices.Clone(candidates), (*statev1.LeaseRecord).GetAwaitsClient); len(reachable) > 0 {
		candidates = reachable
	}
	maxLoad := getTotalLoad(findLeastLoaded(candidates, loads), loads) + study.Definition.Load
	candidates = slices.DeleteFunc(candidates, func(lease *statev1.LeaseRecord) bool { return getTotalLoad(lease, loads) > maxLoad })
	return slices.MinFunc(candidates, func(left, right *statev1.LeaseRecord) int {
		return cmp.Compare(loads[left.Incarnation], loads[right.Incarnation])
	}).Incarnation
}
