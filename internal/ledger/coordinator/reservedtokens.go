package coordinator

import (
	"encoding/binary"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Only a shard maps tokens to indexes. A reservation by token therefore stores a prefix of each admitted token's
// digest in its decision group, so that it can be repeated, and committed in part, while that shard is down.

func getTokenPrefix(token patient.Token) uint64 {
	digest := token.GetDigest()
	return binary.BigEndian.Uint64(digest[:])
}

// addTokenPrefixes completes answers, whose patients the cohort must have resolved.
func (cohort *Cohort) addTokenPrefixes(answers []*statev1.ShardPatients) {
	if cohort.Resolution == nil {
		return
	}
	positionsByIndex := make(map[patient.Index]int, len(cohort.tokens))
	for position, index := range cohort.Resolution.Indexes {
		if cohort.Resolution.IsResolved[position] {
			positionsByIndex[index] = position
		}
	}
	var buffer []patient.Index
	for _, answer := range answers {
		for indexes := range patient.OpenPackedSet(answer.PatientSet).IterateBatches(&buffer) {
			for _, index := range indexes {
				answer.TokenPrefixes = append(answer.TokenPrefixes, getTokenPrefix(cohort.tokens[positionsByIndex[index]]))
			}
		}
	}
}

// ResolveFromReservation resolves the admitted tokens of each unavailable shard whose tokens described has stored. Such
// a shard then counts as available, and its other tokens stay unresolved. The cohort must be from SelectTokens.
func (coordinator *Coordinator) ResolveFromReservation(cohort *Cohort, described *statev1.DecisionResult) {
	if described.GetOutcome().GetState() != pomonav1.OutcomeState_OUTCOME_STATE_RESERVED {
		return
	}
	parts := coordinator.splitTokens(cohort.tokens)
	for _, answer := range described.Reservation.Admitted {
		position, isUnavailable := slices.BinarySearch(cohort.UnavailableShards, answer.Shard)
		if !isUnavailable {
			continue
		}
		indexes := patient.OpenPackedSet(answer.PatientSet).Unpack().ToArray()
		if len(indexes) != len(answer.TokenPrefixes) {
			continue
		}
		indexesByPrefix, resolved := make(map[uint64]patient.Index, len(indexes)), patient.NewSet()
		for offset, prefix := range answer.TokenPrefixes {
			indexesByPrefix[prefix] = indexes[offset]
		}
		part := parts[slices.IndexFunc(parts, func(part shardTokens) bool { return part.shard == answer.Shard })]
		for _, tokenPosition := range part.positions {
			if index, found := indexesByPrefix[getTokenPrefix(cohort.tokens[tokenPosition])]; found {
				cohort.Resolution.Indexes[tokenPosition], cohort.Resolution.IsResolved[tokenPosition] = index, true
				resolved.Add(index)
			}
		}
		cohort.PatientsByShard[answer.Shard] = patient.PackSet(resolved)
		cohort.UnavailableShards = slices.Delete(slices.Clone(cohort.UnavailableShards), position, position+1)
	}
}
