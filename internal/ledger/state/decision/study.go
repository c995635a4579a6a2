package decision

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// MaxStudyCount is the number of studies, ended ones included, that one group holds.
const MaxStudyCount = 10_000

// Short names of the study states.
const (
	studyRunning  = pomonav1.StudyState_STUDY_STATE_RUNNING
	studyPaused   = pomonav1.StudyState_STUDY_STATE_PAUSED
	studyStopped  = pomonav1.StudyState_STUDY_STATE_STOPPED
	studyComplete = pomonav1.StudyState_STUDY_STATE_COMPLETE
)

func (group *Group) createStudy(command *statev1.CreateStudy) *statev1.DecisionResult {
	if existing := group.studies.Get(command.Name); existing != nil {
		if !bytes.Equal(existing.Definition.Spec, command.Spec) || existing.Definition.Owner != command.Owner {
			return reject(apierror.Conflict, "name %q belongs to a study with a different specification or owner", command.Name)
		}
		if command.AllowNoisyRounds != existing.Definition.AllowNoisyRounds && !existing.NoiseSettingChanged && group.hasThirdVersion() {
			return reject(apierror.Conflict, "study %q exists with allow_noisy_rounds %t: change it with study resume %[1]s --allow-noisy-rounds=%[3]t",
				command.Name, existing.Definition.AllowNoisyRounds, command.AllowNoisyRounds)
		}
		if rejection := cmp.Or(checkRepeatedSettings(existing, command), checkRepeatedTuning(existing, command)); rejection != nil {
			return rejection
		}
		return group.describeStudies(existing)
	}
	if command.Name == "" || command.RoundCount == 0 || command.RetainedVersionCount == 0 {
		return reject(apierror.InvalidArgument, "name %q, round_count %d and retained_version_count %d must all be set",
			command.Name, command.RoundCount, command.RetainedVersionCount)
	}
	if rejection := group.checkStudyOwner(command.Name); rejection != nil {
		return rejection
	}
	if group.hasAttemptHistory(command.Name) {
		return reject(apierror.Conflict, "name %q belongs to a study that a restore lost: choose another", command.Name)
	}
	if group.studies.Len() >= MaxStudyCount {
		return reject(apierror.InvalidArgument, "name %q maps to decision group %d, which has its limit of %d studies",
			command.Name, group.id, MaxStudyCount)
	}
	if rejection := cmp.Or(group.checkNewGrant(command.Grant), group.checkStudyShare(command)); rejection != nil {
		return rejection
	}
	if rejection := group.checkStaged(command.InitialWeights, command.Bundle); rejection != nil {
		return rejection
	}
	group.claimBlobs(command.InitialWeights, command.Bundle)
	study := &statev1.StudyRecord{
		Definition:   command,
		State:        studyRunning,
		CurrentRound: 1,
		Models: []*statev1.ModelRecord{{
			Metadata: &pomonav1.ModelVersion{Sha256: command.InitialWeightsSha256, SizeBytes: command.InitialWeights.GetSizeBytes()},
			Weights:  command.InitialWeights,
		}},
	}
	group.setTuning(study, command.Tuning, command.Owner)
	group.saveStudy(study)
	group.assignStudies()
	return group.describeStudies(study)
}

// checkRepeatedSettings rejects a repeated creation that would otherwise seem to change max_denied_percent.
func checkRepeatedSettings(existing *statev1.StudyRecord, command *statev1.CreateStudy) *statev1.DecisionResult {
	created, requested := existing.Definition.MaxDeniedPercent, command.MaxDeniedPercent
	if created == 0 || requested == 0 || requested == created || requested == existing.AcceptedDeniedPercent {
		return nil
	}
	return reject(apierror.Conflict, "study %q exists with max_denied_fraction %v: change it with study resume %[1]s --max-denied-fraction %[3]v",
		command.Name, float64(getMaxDeniedPercent(existing))/100, float64(requested)/100)
}

func (group *Group) setStudyState(command *statev1.SetStudyState) *statev1.DecisionResult {
	study, rejection := group.findStudy(command.Study)
	switch {
	case rejection != nil:
		return rejection
	case command.State != studyRunning && command.State != studyPaused && command.State != studyStopped:
		return reject(apierror.InvalidArgument, "state is %v, expected running, paused or stopped", command.State)
	case group.hasAppliedRequest(study, command.RequestId):
		return group.describeStudies(study)
	case command.State == study.State:
	case hasEnded(study):
		return rejectNotRunning(study)
	default:
		group.changeStudyState(study, command.State, "")
		if command.State == studyStopped && group.versionCache.HasEntered(group.store, clusterversion.Third) {
			group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewStop(command.Study)})
		}
	}
	if command.AllowNoisyRounds != nil {
		if group.hasThirdVersion() {
			study.NoiseCheckReset = study.CommittedRound != nil
			study.NoiseSettingChanged = study.NoiseSettingChanged || study.Definition.AllowNoisyRounds != *command.AllowNoisyRounds
		}
		study.Definition.AllowNoisyRounds, study.NoiseCheck = *command.AllowNoisyRounds, nil
	}
	if percent := command.MaxDeniedPercent; percent != 0 && percent != getMaxDeniedPercent(study) {
		study.AcceptedDeniedPercent = percent
		group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewAcceptance(command.Study, percent)})
	}
	group.recordRequest(study, command.RequestId)
	group.saveStudy(study)
	return group.describeStudies(study)
}

// appendRequestID remembers a request, so that a delayed copy of it cannot undo a later one.
func appendRequestID(recentIDs []uint64, requestID uint64) []uint64 {
	const maxRecentCount = 32
	if requestID == 0 {
		return recentIDs
	}
	return append(recentIDs[max(0, len(recentIDs)+1-maxRecentCount):], requestID)
}

// changeStudyState aborts the undecided attempt of a study that stops running.
// A round that is already charged keeps its aggregator until it is released.
func (group *Group) changeStudyState(study *statev1.StudyRecord, state pomonav1.StudyState, reason string) {
	study.State, study.StateReason = state, reason
	if state != studyRunning {
		group.abortUndecidedAttempt(study, stateAborted, "the study was "+describeEnum(state))
	}
	if !needsAggregator(study) {
		study.Incarnation = 0
	}
	group.saveStudy(study)
	group.assignStudies()
}

func (group *Group) findStudy(name string) (*statev1.StudyRecord, *statev1.DecisionResult) {
	study := group.studies.Get(name)
	if study == nil {
		return nil, cmp.Or(group.checkStudyOwner(name), reject(apierror.NotFound, "study %q does not exist", name))
	}
	return study, nil
}

func (group *Group) saveStudy(study *statev1.StudyRecord) {
	group.studies.Set(study.Definition.Name, study)
}

func rejectNotRunning(study *statev1.StudyRecord) *statev1.DecisionResult {
	explanation := describeEnum(study.State)
	if study.StateReason != "" {
		explanation += ", because " + study.StateReason
	}
	return reject(apierror.StudyNotRunning, "study %q is %s", study.Definition.Name, explanation)
}

func getLatestAttemptID(study *statev1.StudyRecord) *pomonav1.AttemptID {
	return &pomonav1.AttemptID{Study: study.Definition.Name, Round: study.CurrentRound, Attempt: study.LatestAttempt}
}

// findUndecidedAttempt returns the study's undecided attempt, or nil.
func (group *Group) findUndecidedAttempt(study *statev1.StudyRecord) *statev1.TransactionRecord {
	return group.transactions.Get(makeSubjectKey(MakeAttemptSubject(getLatestAttemptID(study))))
}

func (group *Group) abortUndecidedAttempt(study *statev1.StudyRecord, state pomonav1.OutcomeState, reason string) {
	if transaction := group.findUndecidedAttempt(study); transaction != nil {
		group.endWithoutCharge(transaction, state, reason)
	}
}

func (group *Group) getStudy(query *pomonav1.GetStudyRequest) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Study)
	if rejection != nil {
		return rejection
	}
	return group.describeStudies(study)
}

func (group *Group) getBundle(query *pomonav1.GetBundleRequest) *statev1.DecisionResult {
	study, rejection := group.findStudy(query.Study)
	if rejection != nil {
		return rejection
	}
	return &statev1.DecisionResult{Bundle: study.Definition.Bundle}
}

// listStudies returns all studies if page is nil. It returns none if the first exceeds max_bytes.
func (group *Group) listStudies(page *statev1.StudyPage) *statev1.DecisionResult {
	result, sizeBytes := &statev1.DecisionResult{}, uint64(0)
	for _, study := range group.studies.Select(func(study *statev1.StudyRecord) bool { return study.Definition.Name > page.GetAfterName() }) {
		described := group.describeStudies(study).Studies[0]
		if sizeBytes += uint64(proto.Size(described)); page != nil && sizeBytes > page.MaxBytes {
			result.HasMoreStudies = true
			break
		}
		result.Studies = append(result.Studies, described)
	}
	return result
}

func (group *Group) describeStudies(studies ...*statev1.StudyRecord) *statev1.DecisionResult {
	result := &statev1.DecisionResult{}
	for _, study := range studies {
		lease := group.leases.Get(study.Incarnation)
		result.Studies = append(result.Studies, &pomonav1.Study{
			Name:              study.Definition.Name,
			Spec:              study.Definition.Spec,
			Owner:             study.Definition.Owner,
			State:             study.State,
			StateReason:       study.StateReason,
			CurrentRound:      study.CurrentRound,
			ReleasePending:    study.CommittedRound != nil,
			LatestVersion:     getLatestModel(study).Metadata.Version,
			AggregatorName:    lease.GetAggregatorName(),
			AggregatorAddress: lease.GetAddress(),
			SpentUnits:        study.SpentUnits,
			CeilingShares:     study.Definition.CeilingShares,
			ChargedSlot:       study.ChargedSlot,
			AllowNoisyRounds:  study.Definition.AllowNoisyRounds,
			NoiseCheck:        study.NoiseCheck,
			AssignmentNumber:  study.AssignmentNumber,
			LatestAttempt:     study.LatestAttempt,
			UndecidedState:    group.findUndecidedAttempt(study).GetOutcome().GetState(),

			SkippedEvaluationCount: study.SkippedEvaluationCount,
			PeakRosterClientCount:  study.PeakRosterClientCount,

			DeniedPercent:     study.DeniedPercent,
			PeakDeniedPercent: study.PeakDeniedPercent,
			MaxDeniedPercent:  getMaxDeniedPercent(study),
			FailureReason:     study.FailureReason,

			IsDeniedPercentComplete: study.IsDeniedPercentComplete,
			MeasuredRoundCount:      study.MeasuredRoundCount,
		})
		describeGrant(study, result.Studies[len(result.Studies)-1])
		describeTuning(study, result.Studies[len(result.Studies)-1])
	}
	return result
}
