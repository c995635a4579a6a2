package decision

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// This file takes a round from its commit to its release or failure. Nothing is
// refunded from the commit on, because the trustees may have opened the sum.

func (group *Group) recordRoundCommit(study *statev1.StudyRecord, round *statev1.RoundCommit, costUnits []uint64) {
	spentUnits := make([]uint64, max(len(study.SpentUnits), len(costUnits)))
	for policyID := range spentUnits {
		spent := accounting.GetUnits(study.SpentUnits, policyID)
		spentUnits[policyID] = spent + min(accounting.GetUnits(costUnits, policyID), math.MaxUint64-spent)
	}
	study.CommittedRound, study.SpentUnits, study.ChargedSlot = round, spentUnits, study.Slot
	study.CommittedTuning = study.Tuning
	study.PeakDeniedPercent, study.FailureReason = max(study.PeakDeniedPercent, study.DeniedPercent), ""
	if study.IsDeniedPercentComplete {
		study.MeasuredRoundCount++
	}
	if group.hasThirdVersion() {
		study.PeakRosterClientCount = max(study.PeakRosterClientCount, round.GetRosterClientCount())
	}
	group.saveStudy(study)
}

// getSealedSumBlobs returns the blobs that are deleted when the round ends.
func getSealedSumBlobs(round *statev1.RoundCommit) []*statev1.Blob {
	blobs := []*statev1.Blob{round.GetMaskedSum(), round.GetUnmaskingRecord()}
	for _, staged := range round.GetPackages() {
		blobs = append(blobs, staged.Package)
	}
	return blobs
}

// getCommittedRound is the gate: trustees reveal only what it returns.
func (group *Group) getCommittedRound(query *statev1.GetCommittedRound) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Request.GetStudy())
	if rejection != nil {
		return rejection
	}
	round := study.CommittedRound
	if round == nil || study.CurrentRound != query.Request.GetRound() {
		return reject(apierror.Stale, "round %d of study %q is not between its commit and its release",
			query.Request.GetRound(), study.Definition.Name)
	}
	if query.Request.GetSumOffsetBytes() > 0 && query.Trustee == "" {
		return &statev1.DecisionResult{MaskedSum: round.MaskedSum, CommittedRound: &pomonav1.GetCommittedRoundResponse{
			Attempt: getLatestAttemptID(study), SealedSum: &pomonav1.SealedSum{},
		}}
	}
	sealedSum := &pomonav1.SealedSum{UnmaskingRecord: group.readBlob(round.UnmaskingRecord)}
	var unreadSum *statev1.Blob
	if query.Trustee == "" {
		sealedSum.MaskedSum, unreadSum = group.readSmallBlob(round.MaskedSum)
	}
	for _, staged := range round.Packages {
		if query.Trustee == "" || query.Trustee == staged.Trustee {
			sealedSum.Packages = append(sealedSum.Packages,
				&pomonav1.TrusteePackage{Trustee: staged.Trustee, Package: group.readBlob(staged.Package)})
		}
	}
	return &statev1.DecisionResult{MaskedSum: unreadSum, CommittedRound: &pomonav1.GetCommittedRoundResponse{
		Attempt: getLatestAttemptID(study), Certificate: round.Certificate, SealedSum: sealedSum,
	}}
}

// releaseModel makes the committed round's model readable. The first release
// wins, so one charge yields one model.
func (group *Group) releaseModel(command *statev1.ReleaseModel) *statev1.DecisionResult {
	study, result := group.findPendingRound(command.Attempt, stateModelReleased)
	if result != nil {
		return result
	}
	blobs := []*statev1.Blob{command.Weights, command.OptimizerState, command.EvaluationReport, command.Step}
	weights, steps, rejection := selectWeights(study, command)
	if rejection = cmp.Or(rejection, group.checkStaged(blobs...)); rejection != nil {
		return rejection
	}
	group.claimBlobs(blobs...)
	group.deleteBlobs(study.OptimizerState)
	study.OptimizerState = command.OptimizerState
	group.updateEarlierSurvivors(study)
	study.Models = append(study.Models, &statev1.ModelRecord{
		Metadata: &pomonav1.ModelVersion{
			Version:    study.CurrentRound,
			Sha256:     command.WeightsSha256,
			SizeBytes:  weights.GetSizeBytes(),
			SumSha256:  command.SumSha256,
			Evaluation: command.Evaluation,
			Pinned:     command.EvaluationReport != nil && countPinnedModels(study) < MaxPinnedVersionCount,
		},
		Weights:          weights,
		Steps:            steps,
		BaseSha256:       command.BaseSha256,
		Survivors:        study.CommittedRound.Survivors,
		EvaluationReport: command.EvaluationReport,
	})
	if !study.NoiseCheckReset {
		study.NoiseCheck = cmp.Or(command.NoiseCheck, study.NoiseCheck)
	}
	// The researcher may have allowed noisy rounds since the aggregator rejected this one.
	shouldPause := command.RejectionReason != "" && (!study.NoiseCheckReset || !study.Definition.AllowNoisyRounds)
	group.deleteUnretainedModels(study)
	result = group.endRound(study, func(outcome *pomonav1.Outcome) {
		outcome.State, outcome.ModelSha256, outcome.Evaluation = stateModelReleased, command.WeightsSha256, command.Evaluation
		outcome.Timings = command.Timings
		outcome.Reason, outcome.Detail = command.RejectionReason, command.RejectionDetail
	})
	if shouldPause {
		// A study that has ended keeps its state, and gets only the reason.
		state := study.State
		if state == studyRunning {
			state = studyPaused
		}
		group.changeStudyState(study, state, command.RejectionReason)
	}
	group.rebalanceStudy(study)
	return result
}

func (group *Group) failRound(command *statev1.FailRound) *statev1.DecisionResult {
	study, result := group.findPendingRound(command.Attempt, stateFailed)
	if result != nil {
		return result
	}
	group.deleteBlobs(study.CommittedRound.Survivors)
	result = group.endRound(study, func(outcome *pomonav1.Outcome) {
		outcome.State, outcome.Reason, outcome.Detail = stateFailed, command.Reason, command.Detail
	})
	if study.State == studyRunning {
		group.changeStudyState(study, studyPaused, "a charged round could not be unmasked")
	}
	return result
}

// findPendingRound returns the study whose committed round is attempt.
// Otherwise it returns the command's result, which is a success if the attempt
// has already reached finalState.
func (group *Group) findPendingRound(
	attempt *pomonav1.AttemptID, finalState pomonav1.OutcomeState,
) (*statev1.StudyRecord, *statev1.DecisionResult) {
	study, rejection := group.findStudy(attempt.GetStudy())
	if rejection != nil {
		return nil, rejection
	}
	if study.CommittedRound != nil && proto.Equal(attempt, getLatestAttemptID(study)) {
		return study, nil
	}
	named := MakeAttemptSubject(attempt)
	transaction, _ := group.findTransaction(named)
	switch {
	case transaction.Reservation != nil:
		return nil, reject(apierror.Stale, "%s is not committed", describeSubject(named))
	case transaction.Outcome.GetState() == finalState:
		return nil, describeTransaction(transaction)
	default:
		return nil, group.rejectEnded(named)
	}
}

// endRound records how the committed round ended, and moves on to the next.
func (group *Group) endRound(study *statev1.StudyRecord, updateOutcome func(*pomonav1.Outcome)) *statev1.DecisionResult {
	record := group.findHistory(MakeAttemptSubject(getLatestAttemptID(study)))
	updateOutcome(record.Outcome)
	group.appendRoundEnd(record)
	group.deleteBlobs(getSealedSumBlobs(study.CommittedRound)...)
	group.startNextRound(study)
	return &statev1.DecisionResult{Outcome: record.Outcome}
}

// skipRound aborts an attempt and, if it was undecided, ends its round without a charge or a version.
func (group *Group) skipRound(command *statev1.Abort) *statev1.DecisionResult {
	study, rejection := group.findStudy(command.Subject.GetAttempt().GetStudy())
	if rejection != nil {
		return rejection
	}
	isUndecided := group.findUndecidedAttempt(study) != nil && proto.Equal(command.Subject.GetAttempt(), getLatestAttemptID(study))
	result := group.abortTransaction(command)
	if isUndecided {
		recordSkippedEvaluation(study)
		group.startNextRound(study)
	}
	return result
}

// recordSkippedEvaluation also forgets the peak roster and the survivors, so that later evaluations do not wait for clients that have left.
func recordSkippedEvaluation(study *statev1.StudyRecord) {
	study.SkippedEvaluationCount++
	study.PeakRosterClientCount, study.EarlierSurvivorHashes, study.SkippedSinceRelease = 0, nil, true
}

func (group *Group) startNextRound(study *statev1.StudyRecord) {
	study.CommittedRound, study.LatestAttempt, study.NoiseCheckReset = nil, 0, false
	study.CurrentRound++
	if study.CurrentRound > study.Definition.RoundCount && study.State != studyStopped {
		study.State, study.StateReason = studyComplete, ""
	}
	if !needsAggregator(study) {
		study.Incarnation = 0
	}
	group.saveStudy(study)
}
