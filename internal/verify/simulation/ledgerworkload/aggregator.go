package ledgerworkload

import (
	"crypto/sha256"
	"fmt"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

const (
	attemptTimeoutMs = 12_000
	// roundTimeout is how long an aggregator waits before it opens another attempt.
	roundTimeout = 2500 * time.Millisecond
)

// Each decision group has one study, of this name.
const studyName = "study"

// startResearcher creates the group's study, pauses and resumes it, and reads all that a
// researcher or a trustee can.
func (workload *workload) startResearcher(group uint32) {
	study := &workload.account.groups[group].study
	workload.scheduleRepeatedly(500*time.Millisecond, func() bool {
		if study.weightsByVersion == nil {
			var chunks []*statev1.DecisionCommand
			create := &statev1.CreateStudy{
				Name:                 studyName,
				RoundCount:           1 << 20,
				RetainedVersionCount: 2,
				Load:                 1,
				InitialWeights:       workload.addBlob(&chunks, []byte("initial")),
			}
			workload.proposeAfter(group, chunks, create, ignoreResult)
			return true
		}
		workload.queryDecisions(group, &pomonav1.GetStudyRequest{Study: studyName}, func(result *statev1.DecisionResult) {
			if !isAccepted(result) {
				return
			}
			change := &statev1.SetStudyState{Study: studyName, State: pomonav1.StudyState_STUDY_STATE_RUNNING, RequestId: workload.makeID()}
			if workload.drawClientFault("study_paused", 0.5) {
				change.State = pomonav1.StudyState_STUDY_STATE_PAUSED
			}
			if result.Studies[0].State != change.State {
				workload.proposeDecision(group, change, ignoreResult)
			}
		})
		versionAtStart := study.latestVersion
		workload.queryDecisions(group, &pomonav1.GetModelRequest{Study: studyName}, func(result *statev1.DecisionResult) {
			if result != nil {
				workload.run.IncrementCounter("read/model")
				workload.run.Fail(study.checkModel(result, versionAtStart))
			}
		})
		return true
	})
}

// aggregator is one incarnation of the process.
type aggregator struct {
	*workload
	incarnation uint64
	mode        pomonav1.LeaseMode
	hasCrashed  bool
	pauseEnd    time.Duration
	// busyEnds holds, for each group, when its round in progress times out.
	busyEnds [decisionGroupCount]time.Duration
}

// startAggregator runs an aggregator, and a new incarnation whenever that one ends.
func (workload *workload) startAggregator() {
	aggregator := &aggregator{workload: workload, incarnation: workload.makeID()}
	run := workload.run
	workload.scheduleRepeatedly(700*time.Millisecond, func() bool {
		switch {
		case run.GetTime() < aggregator.pauseEnd:
			return true
		case aggregator.mode == pomonav1.LeaseMode_LEASE_MODE_DRAINING:
			aggregator.mode = pomonav1.LeaseMode_LEASE_MODE_ENDED
		case workload.drawClientFault("aggregator_crash", 1):
			aggregator.hasCrashed = true
		case workload.drawClientFault("aggregator_pause", 0.5):
			aggregator.pauseEnd = run.GetTime() + workload.drawStall()
		case workload.drawClientFault("aggregator_shutdown", 0.5):
			aggregator.mode = pomonav1.LeaseMode_LEASE_MODE_DRAINING
		}
		for group := range uint32(decisionGroupCount) {
			aggregator.runAfterPause(func() { aggregator.renewLease(group) })
		}
		hasEnded := aggregator.hasCrashed || aggregator.mode == pomonav1.LeaseMode_LEASE_MODE_ENDED
		if hasEnded {
			run.Schedule(run.DrawDuration(0, 3*time.Second), workload.startAggregator)
		}
		return !hasEnded
	})
}

// runAfterPause continues after a pause as if the lease were still held.
func (aggregator *aggregator) runAfterPause(step func()) {
	aggregator.run.Schedule(max(0, aggregator.pauseEnd-aggregator.run.GetTime()), func() {
		if !aggregator.hasCrashed {
			step()
		}
	})
}

func (aggregator *aggregator) renewLease(group uint32) {
	renewal := &statev1.RenewLease{Request: &statev1.LeaseRenewal{Incarnation: aggregator.incarnation, Mode: aggregator.mode}}
	aggregator.proposeDecision(group, renewal, func(result *statev1.DecisionResult) {
		now := aggregator.run.GetTime()
		if len(result.GetStudies()) == 0 || now < aggregator.busyEnds[group] {
			return
		}
		aggregator.busyEnds[group] = now + roundTimeout
		aggregator.runAfterPause(func() {
			if study := result.Studies[0]; study.ReleasePending {
				aggregator.releaseRound(group, study.CurrentRound)
			} else if !aggregator.isDraining() {
				aggregator.runAttempt(group)
			}
		})
	})
}

func (aggregator *aggregator) runAttempt(group uint32) {
	run := aggregator.run
	open := &statev1.OpenAttempt{
		Request:   &statev1.AttemptOpening{Study: studyName, Incarnation: aggregator.incarnation, RequestId: aggregator.makeID()},
		CostUnits: aggregator.drawCosts(), Shards: allShards, TimeoutMs: attemptTimeoutMs,
	}
	aggregator.proposeDecision(group, open, func(opened *statev1.DecisionResult) {
		aggregator.reserveCohort(group, opened, aggregator.drawCohort(), func(reserved *coordinator.Reservation) {
			attempt := reserved.Outcome.GetAttempt()
			if aggregator.drawClientFault("early_release", 1) {
				aggregator.releaseModel(group, attempt)
			}
			trainingTime := run.DrawDuration(0, 800*time.Millisecond)
			run.Schedule(trainingTime, func() {
				aggregator.runAfterPause(func() {
					if aggregator.drawClientFault("attempt_aborted", 1) {
						aggregator.proposeDecision(group, &statev1.Abort{Subject: decision.MakeSubject(reserved.Outcome)}, ignoreResult)
						return
					}
					aggregator.commitReservation(group, reserved, func() {
						aggregator.runAfterPause(func() { aggregator.releaseRound(group, attempt.Round) })
					})
				})
			})
		})
	})
}

// releaseRound uses only what the commit stored, as a successor must.
func (aggregator *aggregator) releaseRound(group uint32, round uint64) {
	aggregator.queryDecisions(group, makeCommittedRoundQuery(round), func(result *statev1.DecisionResult) {
		if !isAccepted(result) {
			return
		}
		aggregator.run.Fail(aggregator.account.groups[group].study.checkSealedSum(result.CommittedRound))
		aggregator.runAfterPause(func() {
			if aggregator.drawClientFault("unmask_failure", 0.5) {
				aggregator.proposeDecision(group, &statev1.FailRound{Attempt: result.CommittedRound.Attempt}, ignoreResult)
			} else {
				aggregator.releaseModel(group, result.CommittedRound.Attempt)
			}
		})
	})
}

// releaseModel has different weights at each call, so that a second release would show.
func (aggregator *aggregator) releaseModel(group uint32, attempt *pomonav1.AttemptID) {
	var chunks []*statev1.DecisionCommand
	weights := fmt.Append(nil, "weights ", aggregator.makeID())
	release := &statev1.ReleaseModel{Attempt: attempt, Weights: aggregator.addOmittedBlob(&chunks, weights, statev1.BlobKind_BLOB_KIND_MODEL)}
	if hash := sha256.Sum256(weights); aggregator.loss != nil {
		release.WeightsSha256 = hash[:]
	}
	isHealed := !aggregator.run.HasFaults()
	aggregator.proposeAfter(group, chunks, release, func(result *statev1.DecisionResult) {
		if isAccepted(result) {
			aggregator.busyEnds[group] = 0
			aggregator.hasReleased[group] = aggregator.hasReleased[group] || isHealed
			if aggregator.account.groups[group].study.commitsByRound[attempt.Round].incarnation != aggregator.incarnation {
				aggregator.run.IncrementCounter("round/released_by_successor")
			}
		}
	})
}

func makeCommittedRoundQuery(round uint64) *statev1.GetCommittedRound {
	return &statev1.GetCommittedRound{Request: &pomonav1.GetCommittedRoundRequest{Study: studyName, Round: round}}
}
