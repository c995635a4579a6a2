package budget

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// earlyWithdrawalKey exists once a token was withdrawn before its enrollment. Until then, and until a restore, an
// enrollment looks up no LostPatientRecord.
const earlyWithdrawalKey = "#early"

const (
	// forwardedWithdrawalPrefix precedes the hash of an actor and patients. The value is the time of their latest access record.
	forwardedWithdrawalPrefix = "#withdrawal"
	// withdrawalRetryWindowNs exceeds the time for which a client retries a call.
	withdrawalRetryWindowNs = 60_000_000_000
)

// withdrawPatients also withdraws patients whom only other hospitals have enrolled, as the caller could by enrolling
// them first. The result does not distinguish them from patients whom nobody has enrolled.
func (shard *Shard) withdrawPatients(command *statev1.WithdrawPatients) *statev1.ShardResult {
	digests, err := splitDigests(command.TokenDigests)
	if err != nil {
		return reject(apierror.InvalidArgument, "%v", err)
	}
	result, isThirdVersion := &statev1.ShardResult{}, shard.hasThirdVersion()
	var indexes []patient.Index
	for position, digest := range digests {
		if _, found := shard.findPatient(digest, command.Hospital); !found {
			result.UnknownPositions = append(result.UnknownPositions, uint32(position))
		}
		if index, found := shard.findPatient(digest, ""); found {
			indexes, result.KeptDigests = append(indexes, index), append(result.KeptDigests, shard.readKeptDigest(index)...)
		} else {
			shard.withdrawUnenrolled(digest, command.Caller, isThirdVersion)
		}
	}
	if len(indexes) < len(digests) {
		shard.store.Set([]byte(earlyWithdrawalKey), []byte{1})
	}
	shard.withdrawn.AddMany(indexes)
	shard.recordWithdrawal(command.Caller, result, indexes...)
	return result
}

// recordWithdrawal writes the access record. A call whose result has kept tokens is retried while one of their shards is
// down, so from version 3 its repetitions by the same actor within withdrawalRetryWindowNs share one record.
func (shard *Shard) recordWithdrawal(caller *statev1.Caller, result *statev1.ShardResult, indexes ...patient.Index) {
	if caller != nil && len(result.KeptDigests) > 0 && shard.hasThirdVersion() {
		call := &pomonav1.AccessRecord{Actor: caller.Actor, PatientSet: patient.EncodeSet(patient.NewSet(indexes...))}
		hash := sha256.Sum256(statestore.Marshal(call))
		key := append([]byte(forwardedWithdrawalPrefix), hash[:accessHashSize]...)
		if encoded, found := shard.store.Get(key); found {
			if elapsedNs := caller.TimeUnixNs - int64(binary.BigEndian.Uint64(encoded)); max(elapsedNs, -elapsedNs) < withdrawalRetryWindowNs {
				return
			}
		}
		shard.store.Set(key, binary.BigEndian.AppendUint64(nil, uint64(caller.TimeUnixNs)))
	}
	shard.recordAccess(caller, &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_WITHDRAWAL}, indexes...)
}

// withdrawUnenrolled stores a withdrawal until the enrollment, which writes an access record for each stored caller.
// These are the first call of each actor if keepsEachActor is set, and otherwise only the first call.
func (shard *Shard) withdrawUnenrolled(digest patient.Digest, caller *statev1.Caller, keepsEachActor bool) {
	record := shard.readLostPatient(digest)
	hasSameActor := func(earlier *statev1.Caller) bool { return earlier.GetActor() == caller.GetActor() }
	switch {
	case !record.Withdrawn:
		record.Withdrawn, record.Caller = true, caller
	case keepsEachActor && caller != nil && !hasSameActor(record.Caller) && !slices.ContainsFunc(record.LaterCallers, hasSameActor):
		record.LaterCallers = append(record.LaterCallers, caller)
	default:
		return
	}
	shard.store.Set(makeLostPatientKey(digest), statestore.Marshal(record))
}
