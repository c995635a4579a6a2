package decision

import (
	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/audit/restorerecord"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// A round's tuning is the one that the study has when the round is charged. A later update does not reach that round, so
// every aggregator that finishes it computes the same version, and the audit log states the first round of each tuning.

func (group *Group) updateStudy(command *statev1.UpdateStudy) *statev1.DecisionResult {
	study, rejection := group.findStudy(command.Study)
	switch {
	case rejection != nil:
		return rejection
	case group.hasAppliedRequest(study, command.RequestId):
		return group.describeStudies(study)
	case hasEnded(study):
		return rejectNotRunning(study)
	case getFirstUnchargedRound(study) > study.Definition.RoundCount:
		return reject(apierror.StudyNotRunning, "all %d rounds of study %q are charged", study.Definition.RoundCount, command.Study)
	}
	if lease := group.leases.Get(study.Incarnation); lease != nil && !lease.HasFifthVersion {
		return reject(apierror.Conflict, "study %q runs on aggregator %q, which precedes version 5 and would ignore its tuning: "+
			"the operator must upgrade it", command.Study, lease.AggregatorName)
	}
	group.setTuning(study, command.Tuning, command.Actor)
	group.recordRequest(study, command.RequestId)
	group.saveStudy(study)
	return group.describeStudies(study)
}

// setTuning must precede saveStudy. It does nothing if tuning is nil.
func (group *Group) setTuning(study *statev1.StudyRecord, tuning *pomonav1.Tuning, actor string) {
	if tuning != nil && !proto.Equal(tuning, study.Tuning) {
		study.Tuning = tuning
		outcome := restorerecord.NewTuning(study.Definition.Name, getFirstUnchargedRound(study), actor, tuning)
		group.appendHistory(&pomonav1.AuditRecord{Outcome: outcome})
	}
}

func getFirstUnchargedRound(study *statev1.StudyRecord) uint64 {
	if study.CommittedRound != nil {
		return study.CurrentRound + 1
	}
	return study.CurrentRound
}

// checkRepeatedTuning rejects a repeated creation that would otherwise seem to change the tuning.
func checkRepeatedTuning(existing *statev1.StudyRecord, command *statev1.CreateStudy) *statev1.DecisionResult {
	if command.Tuning == nil || proto.Equal(command.Tuning, existing.Definition.Tuning) || proto.Equal(command.Tuning, existing.Tuning) {
		return nil
	}
	return reject(apierror.Conflict, "study %q exists with another tuning: change it with study update %[1]s", command.Name)
}

func describeTuning(study *statev1.StudyRecord, described *pomonav1.Study) {
	described.Tuning = study.Tuning
	if study.CommittedRound != nil {
		described.CommittedTuning = study.CommittedTuning
	}
}
