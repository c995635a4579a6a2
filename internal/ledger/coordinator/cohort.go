package coordinator

import (
	"context"
	"maps"
	"slices"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// Cohort is the patients that a caller named, checked against their enrollment.
type Cohort struct {
	// PatientsByShard has the shards whose named patients are all confirmed.
	PatientsByShard map[uint32]patient.PackedSet
	// UnavailableShards are the other named shards, in ascending order.
	UnavailableShards []uint32
	// NamedCount counts the distinct patients of all shards.
	NamedCount uint64
	// Exhausted has the further patients of an attempt whom their agents have left out for lack of allowance.
	// PostponedCount counts those whom they have left out for any other reason, except merged duplicates.
	Exhausted      patient.PackedSet
	PostponedCount uint64
	// HeldCount is the part of PostponedCount whose allowance is held.
	HeldCount uint64
	// HasAllOmissions is set if every agent has reported both.
	HasAllOmissions bool
	// Resolution is set if the patients were named by token.
	Resolution *Resolution
	// tokens is set with Resolution.
	tokens []patient.Token
	// unconfirmedByShard has the named patients of UnavailableShards, if they were named by index.
	unconfirmedByShard map[uint32]patient.PackedSet
}

// SelectSet returns the cohort of set. It fails if hospital did not enroll one
// of its members; the empty hospital may name every patient. An UnknownPatient error comes with the cohort, which
// may be used only to repeat an existing reservation, since that has fixed its confirmed shards.
func (coordinator *Coordinator) SelectSet(ctx context.Context, hospital string, set patient.PackedSet) (*Cohort, error) {
	cohort := &Cohort{PatientsByShard: maps.Collect(set.SplitByShard()), NamedCount: set.CountMembers()}
	if hospital != "" {
		var err error
		if cohort.UnavailableShards, err = coordinator.enrollment.VerifySet(ctx, hospital, set); err != nil {
			cohort.UnavailableShards = nil
			return cohort, err
		}
		if len(cohort.UnavailableShards) > 0 {
			cohort.unconfirmedByShard = map[uint32]patient.PackedSet{}
		}
		for _, shard := range cohort.UnavailableShards {
			cohort.unconfirmedByShard[shard] = cohort.PatientsByShard[shard]
			delete(cohort.PatientsByShard, shard)
		}
		return cohort, nil
	}
	// Slots are dense, so a shard's highest index stands for all. An unconfirmed
	// shard stays in the cohort, because the shard repeats this check.
	var highestIndexes []patient.Index
	for _, patients := range cohort.PatientsByShard {
		highestIndexes = append(highestIndexes, patients.GetMaximum())
	}
	slices.Sort(highestIndexes)
	_, err := coordinator.enrollment.VerifyIndexes(ctx, "", highestIndexes)
	return cohort, err
}

// SelectTokens is like [Coordinator.SelectSet]. ctx bounds the wait for each shard.
func (coordinator *Coordinator) SelectTokens(ctx context.Context, hospital string, tokens []patient.Token) (*Cohort, error) {
	resolution, err := coordinator.resolveAvailableTokens(router.WithOverloadRetry(ctx), hospital, tokens)
	if err != nil {
		return nil, err
	}
	resolved, unresolved := patient.NewSet(), map[patient.Token]struct{}{}
	for position, index := range resolution.Indexes {
		if resolution.IsResolved[position] {
			resolved.Add(index)
		} else {
			unresolved[tokens[position]] = struct{}{}
		}
	}
	cohort := &Cohort{
		PatientsByShard:   maps.Collect(patient.PackSet(resolved).SplitByShard()),
		UnavailableShards: resolution.UnavailableShards,
		NamedCount:        resolved.GetCardinality() + uint64(len(unresolved)),
		Resolution:        resolution,
		tokens:            tokens,
	}
	if len(resolution.UnknownPositions) > 0 {
		cohort.addShardsOfUnknownTokens(coordinator.router.GetLayout().ShardCount)
		return cohort, apierror.New(
			apierror.UnknownPatient, "the token at position %d names no patient that the caller may name; %d of %d tokens do not",
			resolution.UnknownPositions[0], len(resolution.UnknownPositions), len(tokens),
		)
	}
	if resolution.refusal != nil && cohort.CheckMajority(len(cohort.PatientsByShard)) != nil {
		return nil, resolution.refusal
	}
	return cohort, nil
}

// addShardsOfUnknownTokens makes each such shard count as named, as it does while it is unavailable.
func (cohort *Cohort) addShardsOfUnknownTokens(shardCount int) {
	for _, position := range cohort.Resolution.UnknownPositions {
		shard := cohort.tokens[position].GetDigest().GetShard(shardCount)
		if _, found := cohort.PatientsByShard[shard]; !found && !slices.Contains(cohort.UnavailableShards, shard) {
			cohort.PatientsByShard[shard] = patient.PackedSet{}
		}
	}
}

// EncodePatients returns the set of the confirmed patients.
func (cohort *Cohort) EncodePatients() []byte {
	shards := slices.Sorted(maps.Keys(cohort.PatientsByShard))
	sets := make([]patient.PackedSet, len(shards))
	for index, shard := range shards {
		sets[index] = cohort.PatientsByShard[shard]
	}
	return patient.EncodeUnion(sets...)
}

// encodeShards returns the patients of each of shards that has any.
func (cohort *Cohort) encodeShards(shards []uint32) []*statev1.ShardPatients {
	parts := make([]*statev1.ShardPatients, 0, len(shards))
	for _, shard := range shards {
		if patients := cohort.PatientsByShard[shard]; !patients.IsEmpty() {
			parts = append(parts, &statev1.ShardPatients{Shard: shard, PatientSet: patients.Encode()})
		}
	}
	return parts
}

func (cohort *Cohort) countShards() int {
	return len(cohort.PatientsByShard) + len(cohort.UnavailableShards)
}

func (cohort *Cohort) listNamedShards() []uint32 {
	shards := slices.AppendSeq(slices.Clone(cohort.UnavailableShards), maps.Keys(cohort.PatientsByShard))
	slices.Sort(shards)
	return shards
}

// GetMinShardCount returns how many of the cohort's shards a reservation needs.
func (cohort *Cohort) GetMinShardCount() int { return (cohort.countShards() + 1) / 2 }

// CheckMajority returns a retryable error if more than half of the cohort's
// shards are not among availableCount.
func (cohort *Cohort) CheckMajority(availableCount int) error {
	if availableCount < cohort.GetMinShardCount() {
		return apierror.New(apierror.Unavailable, "only %d of the patients' %d shards answered in time", availableCount, cohort.countShards())
	}
	return nil
}

// ListReachableShards returns the cohort's confirmed shards that are not known
// to be down, in ascending order.
func (coordinator *Coordinator) ListReachableShards(cohort *Cohort) []uint32 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(cohort.PatientsByShard)), func(shard uint32) bool {
		return coordinator.router.IsDown(sharding.MakeShardID(shard))
	})
}

// fetchEnrollment is for the cache, which takes a refusal to mean that the shard is down.
func (coordinator *Coordinator) fetchEnrollment(
	ctx context.Context, request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	return coordinator.GetEnrollment(router.WithOverloadRetry(ctx), request)
}

// GetEnrollment reads one shard's enrollment, linearizably.
func (coordinator *Coordinator) GetEnrollment(
	ctx context.Context, request *pomonav1.GetEnrollmentRequest,
) (*pomonav1.GetEnrollmentResponse, error) {
	result, err := coordinator.router.QueryShard(router.WithLargeResult(ctx), request.Shard,
		&statev1.ShardQuery{Operation: &statev1.ShardQuery_GetEnrollment{GetEnrollment: request}})
	return result.EnrolledPatients, err
}
