package decision

import (
	"bytes"
	"crypto/sha256"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// IsAdmittedByHash reports whether the group has only the hash and size of a shard's admitted set.
func IsAdmittedByHash(answer *statev1.ShardPatients) bool { return len(answer.PatientSetSha256) > 0 }

func validateHashedAnswer(answer *statev1.ShardPatients) *statev1.DecisionResult {
	if len(answer.PatientSetSha256) != sha256.Size || len(answer.PatientSet) > 0 {
		return reject(apierror.InvalidArgument, "shard %d has patient_set or an invalid hash", answer.Shard)
	}
	return nil
}

// checkUncharged rejects uncharged patients of shard that its hold may lack. The shard would refuse such a decision,
// which would block its queue for good. For a set that is admitted by hash, the proposer has compared the members,
// and checkedSets must show that it did so with the same set.
func checkUncharged(
	shard uint32, uncharged patient.PackedSet, admitted, checkedSets []*statev1.ShardPatients,
) *statev1.DecisionResult {
	answer := &statev1.ShardPatients{}
	if position, found := findShardPatients(admitted, shard); found {
		answer = admitted[position]
	}
	if !IsAdmittedByHash(answer) {
		if extra, found := uncharged.FindExtra(patient.OpenPackedSet(answer.PatientSet)); found {
			return reject(apierror.InvalidArgument, "uncharged patients include index %d, which was not admitted", extra)
		}
		return nil
	}
	position, found := findShardPatients(checkedSets, shard)
	if !found || !bytes.Equal(checkedSets[position].PatientSetSha256, answer.PatientSetSha256) {
		return reject(apierror.InvalidArgument, "admitted_patient_set is not the set that shard %d admitted", shard)
	}
	return nil
}
