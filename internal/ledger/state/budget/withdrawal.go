package budget

import (
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// earlyWithdrawalKey exists once a token was withdrawn before its enrollment. Until then, and until a restore, an
// enrollment looks up no LostPatientRecord.
const earlyWithdrawalKey = "#early"

// withdrawPatients also withdraws patients whom only other hospitals have enrolled, as the caller could by enrolling
// them first. The result does not distinguish them from patients whom nobody has enrolled.
func (shard *Shard) withdrawPatients(command *statev1.WithdrawPatients) *statev1.ShardResult {
	digests, err := splitDigests(command.TokenDigests)
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	result := &statev1.ShardResult{}
	var indexes []patient.Index
	for position, digest := range digests {
		if _, found := shard.findPatient(digest, command.Hospital); !found {
			result.UnknownPositions = append(result.UnknownPositions, uint32(position))
		}
		if index, found := shard.findPatient(digest, ""); found {
			indexes, result.KeptDigests = append(indexes, index), append(result.KeptDigests, shard.readKeptDigest(index)...)
		} else if record := shard.readLostPatient(digest); !record.Withdrawn {
			record.Withdrawn, record.Caller = true, command.Caller
			shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
		}
	}
	if len(indexes) < len(digests) {
		shard.store.Set([]byte(earlyWithdrawalKey), []byte{1})
	}
	shard.withdrawn.AddMany(indexes)
	access := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_WITHDRAWAL}
	shard.recordAccess(command.Caller, access, indexes...)
	return result
}
