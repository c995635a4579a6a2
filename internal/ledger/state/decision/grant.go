package decision

import (
	"encoding/binary"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// From cluster version 4, a study has a copy of its project's grant, which bounds its rounds without a call to the catalog.
// The copy never exceeds the catalog's grant, and the catalog returns that only after this group has closed it.
//
//	"x" grant ID:8   present once the grant was closed without a study
//	"#changes"       the number of the last ProjectChange in the history, in 8 bytes
const (
	cancelledGrantPrefix = 'x'
	changeNumberKey      = "#changes"

	// QueuedReason is the state_reason of a study that only waits for the pool.
	QueuedReason = "it is queued until enough allowance has unlocked"
)

func makeCancelledGrantKey(id uint64) []byte {
	return statestore.AppendIntegerKey([]byte{cancelledGrantPrefix}, id)
}

// checkNewGrant accepts nil, which is what a node sends before cluster version 4.
func (group *Group) checkNewGrant(grant *statev1.StudyGrant) *statev1.DecisionResult {
	if _, isCancelled := group.store.Get(makeCancelledGrantKey(grant.GetId())); grant != nil && isCancelled {
		return reject(apierror.Stale, "grant %#x was closed before the study was created", grant.Id)
	}
	return nil
}

func isQueued(study *statev1.StudyRecord) bool { return study.Definition.Grant.GetIsQueued() }

// hasEnded reports that study can never be charged again. Stopping a study aborts its undecided attempt.
func hasEnded(study *statev1.StudyRecord) bool {
	return study.State == studyStopped || study.State == studyComplete
}

// applyGrant lowers the limits of an OpenAttempt with costCount costs to the study's grant, if it has one.
func applyGrant(study *statev1.StudyRecord, limitUnits []uint64, costCount int) []uint64 {
	grant := study.Definition.Grant
	if grant == nil {
		return limitUnits
	}
	loweredUnits := make([]uint64, costCount)
	for policyID := range loweredUnits {
		if loweredUnits[policyID] = accounting.GetUnits(grant.Units, policyID); len(limitUnits) > 0 {
			loweredUnits[policyID] = min(loweredUnits[policyID], accounting.GetUnits(limitUnits, policyID))
		}
	}
	return loweredUnits
}

func (group *Group) updateGrant(command *statev1.UpdateGrant) *statev1.DecisionResult {
	study, rejection := group.findStudy(command.Study)
	if rejection != nil {
		return rejection
	}
	switch grant := study.Definition.Grant; {
	case grant == nil:
		study.Definition.Grant = command.Grant
	case grant.Id != command.Grant.GetId():
		return reject(apierror.Conflict, "study %q has grant %#x, not %#x", command.Study, grant.Id, command.Grant.GetId())
	default:
		grant.Units, grant.IsQueued = accounting.MaxUnitLists(grant.Units, command.Grant.GetUnits()), grant.IsQueued && command.Grant.GetIsQueued()
	}
	group.saveStudy(study)
	group.assignStudies()
	return &statev1.DecisionResult{}
}

func (group *Group) closeGrant(command *statev1.CloseGrant) *statev1.DecisionResult {
	if rejection := group.checkStudyOwner(command.Study); rejection != nil {
		return rejection
	}
	study := group.studies.Get(command.Study)
	grant := study.GetDefinition().GetGrant()
	switch {
	case study != nil && grant == nil:
		return reject(apierror.Stale, "study %q has no grant yet, and may get grant %#x", command.Study, command.Id)
	case grant == nil || grant.Id != command.Id:
		group.store.Set(makeCancelledGrantKey(command.Id), []byte{1})
		if group.hasFifthVersion() {
			// An added group would accept the delayed creation.
			group.keepName(command.Study)
		}
		return &statev1.DecisionResult{GrantResult: &statev1.GrantResult{IsStudyLost: study == nil && group.hasAttemptHistory(command.Study)}}
	case !hasEnded(study) && !command.StopsStudy:
		return reject(apierror.Stale, "study %q is %s, so its grant is in use", command.Study, describeEnum(study.State))
	case !hasEnded(study):
		group.changeStudyState(study, studyStopped, "it had ended before a restore")
		group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewStop(command.Study)})
	}
	grant.IsClosed = true
	group.saveStudy(study)
	return group.describeStudies(study)
}

// reopenGrants lists every ended study as open again, in case a restored catalog lacks its grant.
func (group *Group) reopenGrants() {
	for _, study := range group.studies.Select(func(study *statev1.StudyRecord) bool { return study.Definition.Grant.GetIsClosed() }) {
		study.Definition.Grant.IsClosed = false
		group.saveStudy(study)
	}
}

func (group *Group) listOpenStudies() *statev1.DecisionResult {
	result := &statev1.GrantResult{ChangeNumber: group.getChangeNumber()}
	for _, study := range group.studies.Select(func(study *statev1.StudyRecord) bool { return !study.Definition.Grant.GetIsClosed() }) {
		result.OpenStudies = append(result.OpenStudies,
			&statev1.OpenStudy{Name: study.Definition.Name, Grant: study.Definition.Grant, HasEnded: hasEnded(study)})
	}
	return &statev1.DecisionResult{GrantResult: result}
}

// GetChangeNumber returns the number of the last ProjectChange in the group's history.
func (recovery *Recovery) GetChangeNumber() uint64 { return recovery.group.getChangeNumber() }

func (group *Group) getChangeNumber() uint64 {
	if encoded, found := group.store.Get([]byte(changeNumberKey)); found {
		return binary.BigEndian.Uint64(encoded)
	}
	return 0
}

func (group *Group) recordProjectChanges(command *statev1.RecordProjectChanges) *statev1.DecisionResult {
	for _, change := range command.Changes {
		if change.Number > group.getChangeNumber() {
			group.appendHistory(&pomonav1.AuditRecord{Outcome: restorerecord.NewProjectChange(change.Detail)})
			group.store.Set([]byte(changeNumberKey), binary.BigEndian.AppendUint64(nil, change.Number))
		}
	}
	return &statev1.DecisionResult{}
}

// describeGrant completes the description of study. A queued study appears as paused, a state that the agents and
// aggregators of every release wait in.
func describeGrant(study *statev1.StudyRecord, described *pomonav1.Study) {
	grant := study.Definition.Grant
	described.Project, described.GrantUnits = grant.GetProject(), slices.Clone(grant.GetUnits())
	if described.IsQueued = isQueued(study) && !hasEnded(study); described.IsQueued && study.State == studyRunning {
		described.State, described.StateReason = studyPaused, QueuedReason
	}
}
