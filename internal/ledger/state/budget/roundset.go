package budget

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// This file has the holds of the Reserve commands with stores_delta, which are those of rounds.
//
// A study's latest set is the admitted set of its latest charged round. The charge log determines it, and
// Shard.latestSets is only a cache. In memory a hold has its whole admitted set. A hold that was its study's only
// one also has that set's delta from the latest set in record.PatientSetDelta, until the latest set changes.
// A checkpoint stores the delta instead of the set, and the charge log reuses it.

// latestSetBytesPerSlot bounds the cache to the sets of about 190 studies of any size.
const latestSetBytesPerSlot = 24

var namedSetBuffers = sync.Pool{New: func() any { return new([]byte) }}

// decodeNamedSet returns the patients that command names, or the command's result if it cannot. It expands a delta in buffer.
func (shard *Shard) decodeNamedSet(command *statev1.Reserve, buffer *[]byte) (named patient.PackedSet, result *statev1.ShardResult) {
	var err error
	switch isDelta := len(command.PatientSetDelta) > 0; {
	case command.StoresDelta && command.Study == "":
		return named, reject(apierror.InvalidArgument, "stores_delta requires study")
	case isDelta && (!command.StoresDelta || len(command.PatientSet) > 0):
		return named, reject(apierror.InvalidArgument, "patient_set_delta requires stores_delta and no patient_set")
	case isDelta:
		base, found := shard.findBase(command.Study, command.BaseSha256)
		if !found {
			return named, &statev1.ShardResult{BaseMissing: true}
		}
		named, err = patient.ApplyDeltaInBuffer(buffer, base, command.PatientSetDelta)
	default:
		named, err = patient.ParsePackedSet(command.PatientSet)
	}
	if err != nil {
		return named, reject(apierror.InvalidArgument, "patient_set: %v", err)
	}
	return named, nil
}

func (shard *Shard) findBase(studyName string, baseSHA256 []byte) (base patient.PackedSet, found bool) {
	if len(baseSHA256) == 0 {
		return base, true
	}
	for _, held := range shard.holdsByStudy[studyName] {
		if bytes.Equal(held.admittedSHA256, baseSHA256) {
			return held.admitted, true
		}
	}
	if study := shard.studies.Get(studyName); bytes.Equal(study.GetAdmittedSha256(), baseSHA256) {
		return shard.getLatestSet(study), true
	}
	return base, false
}

// getLatestSet returns the empty set if study is nil or has no round in the charge log.
func (shard *Shard) getLatestSet(study *statev1.ChargingStudyRecord) patient.PackedSet {
	if study.GetDeltaRoundCount() == 0 {
		return patient.PackedSet{}
	}
	latest := shard.latestSets.TakeSet(study.Study)
	if latest.SHA256 == nil {
		latest.Members, _ = shard.readLatestSets(study)
	}
	shard.cacheLatestSet(study, latest.Members)
	return latest.Members
}

func (shard *Shard) cacheLatestSet(study *statev1.ChargingStudyRecord, members patient.PackedSet) {
	latest := patient.HashedSet{Members: members, SHA256: study.AdmittedSha256}
	shard.latestSets.PutSet(study.Study, latest, latestSetBytesPerSlot*max(len(shard.remainingUnits), blockSlotCount))
}

// addRoundHold completes a new hold. denied has the named patients whom it did not admit, in ascending order.
func (shard *Shard) addRoundHold(added *hold, denied []patient.Index) {
	record, study := added.record, shard.studies.Get(added.record.Study)
	var namedDelta []byte
	if bytes.Equal(record.BaseSha256, study.GetAdmittedSha256()) {
		namedDelta = record.PatientSetDelta
	}
	record.PatientSetDelta, record.BaseSha256 = nil, nil
	// A delta restores the same bytes, and so the same hash, only for a set without run containers.
	if len(shard.holdsByStudy[record.Study]) == 0 && !added.admitted.HasRuns() {
		record.PatientSetDelta = patient.ReduceDelta(shard.getLatestSet(study), added.admitted, namedDelta, denied)
		// The latest set is needed again only if this round is not charged.
		shard.latestSets.TakeSet(record.Study)
	}
	shard.indexRoundHold(added)
}

func (shard *Shard) indexRoundHold(held *hold) {
	hash := sha256.Sum256(held.record.PatientSet)
	held.admittedSHA256 = hash[:]
	shard.holdsByStudy[held.record.Study] = append(shard.holdsByStudy[held.record.Study], held)
}

func (shard *Shard) removeRoundHold(ended *hold) {
	study := ended.record.Study
	isEnded := func(held *hold) bool { return held == ended }
	shard.holdsByStudy[study] = slices.DeleteFunc(shard.holdsByStudy[study], isEnded)
	if len(shard.holdsByStudy[study]) == 0 {
		delete(shard.holdsByStudy, study)
	}
}

// encodeHold omits the admitted set of a hold that has its delta.
func encodeHold(held *hold) []byte {
	record := held.record
	if len(record.PatientSetDelta) > 0 {
		record = &statev1.Reserve{
			Id: record.Id, CostUnits: record.CostUnits, Study: record.Study, TransactionDigest: record.TransactionDigest,
			StoresDelta: true, PatientSetDelta: record.PatientSetDelta, ExhaustedCount: record.ExhaustedCount, HeldCount: record.HeldCount,
		}
	}
	return statestore.Marshal(record)
}

// loadRoundHolds restores what encodeHold omitted. The holds and the studies must be loaded.
func (shard *Shard) loadRoundHolds() error {
	shard.holdsByStudy = map[string][]*hold{}
	for _, held := range shard.holds.Select(func(held *hold) bool { return held.record.StoresDelta }) {
		if record := held.record; len(record.PatientSetDelta) > 0 {
			latest, _ := shard.readLatestSets(shard.studies.Get(record.Study))
			admitted, err := patient.ApplyDelta(latest, record.PatientSetDelta)
			if err != nil {
				return fmt.Errorf("decode a hold of study %q: %w", record.Study, err)
			}
			record.PatientSet = admitted.Encode()
			*held = *newHold(record, patient.OpenPackedSet(record.PatientSet))
		}
		shard.indexRoundHold(held)
	}
	return nil
}

func (shard *Shard) getHold(id *statev1.HoldID) *statev1.ShardResult {
	held := shard.holds.Get(makeHoldKey(id.DecisionGroup, id.Sequence))
	if held == nil {
		return reject(apierror.Stale, "transaction %d of decision group %d has no hold", id.Sequence, id.DecisionGroup)
	}
	return held.describeAdmitted()
}

func (held *hold) describeAdmitted() *statev1.ShardResult {
	return &statev1.ShardResult{
		AdmittedPatientSet: held.record.PatientSet, AdmittedSha256: held.admittedSHA256,
		ExhaustedCount: held.record.ExhaustedCount, HeldCount: held.record.HeldCount,
	}
}
