package coordinator

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// maxDigestCount keeps a command, with its prior spends, below 1 MB.
	maxDigestCount = 1 << 15
	// maxSerialTokenCount tokens take about a millisecond on one goroutine, and a small part of the token cache.
	maxSerialTokenCount = 1 << 11
	// maxResolvedDigestCount keeps a query, which holds its shard's read lock, below a millisecond.
	maxResolvedDigestCount = 1 << 11
)

// shardTokens is the tokens of a request that belong to one shard.
type shardTokens struct {
	shard uint32
	// positions are the tokens' positions in the request, and digests has one for each.
	positions []uint32
	digests   []byte
}

// splitTokens returns one element for each shard that has tokens, in order of shard.
func (protocol *Protocol) splitTokens(tokens []patient.Token) []shardTokens {
	return protocol.splitUnresolvedTokens(tokens, nil)
}

// splitUnresolvedTokens is splitTokens without the positions that isResolved marks. isResolved may be nil.
func (protocol *Protocol) splitUnresolvedTokens(tokens []patient.Token, isResolved []bool) []shardTokens {
	parts := make([]shardTokens, protocol.layout.ShardCount)
	for position := range tokens {
		if isResolved != nil && isResolved[position] {
			continue
		}
		digest := tokens[position].GetDigest()
		shard := digest.GetShard(len(parts))
		part := &parts[shard]
		part.shard, part.positions, part.digests = shard, append(part.positions, uint32(position)), append(part.digests, digest[:]...)
	}
	return slices.DeleteFunc(parts, func(part shardTokens) bool { return len(part.positions) == 0 })
}

// visitBatches calls visit with at most maxDigestCount tokens at a time, until it fails.
func (part shardTokens) visitBatches(visit func(batch shardTokens) error) error {
	for start := 0; start < len(part.positions); start += maxDigestCount {
		end := min(start+maxDigestCount, len(part.positions))
		if err := visit(
			shardTokens{part.shard, part.positions[start:end], part.digests[start*patient.DigestSize : end*patient.DigestSize]},
		); err != nil {
			return err
		}
	}
	return nil
}

// Enrollment is the argument of [Protocol.EnrollTokens]. Its fields are as in pomonav1.EnrollPatientsRequest.
type Enrollment struct {
	Caller    *statev1.Caller
	RequestID uint64
	Hospital  string
	Policy    *pomonav1.Policy
	Tokens    []patient.Token
	// PriorSpendUnits is empty, or has one value for each token.
	PriorSpendUnits  []uint64
	SpendID          string
	SharesPriorSpend bool
}

// EnrollTokens enrolls on all shards in parallel. After an error, some patients may be enrolled.
func (protocol *Protocol) EnrollTokens(ctx context.Context, enrollment Enrollment) (*pomonav1.EnrollPatientsResponse, error) {
	tokens, priorSpendUnits := enrollment.Tokens, enrollment.PriorSpendUnits
	response := &pomonav1.EnrollPatientsResponse{PatientIndexes: make([]patient.Index, len(tokens))}
	parts := protocol.splitTokens(tokens)
	errs := make([]error, len(parts))
	var mutex sync.Mutex // guards the counts and positions of response
	runInParallel(len(parts), func(index int) {
		errs[index] = parts[index].visitBatches(func(batch shardTokens) error {
			enroll := &statev1.Enroll{
				Caller:       enrollment.Caller,
				Hospital:     enrollment.Hospital,
				Policy:       enrollment.Policy,
				TokenDigests: batch.digests,
				RequestId:    enrollment.RequestID + uint64(batch.positions[0]),
			}
			if enroll.MergesPriorSpend = len(priorSpendUnits) > 0; enroll.MergesPriorSpend {
				enroll.SpendId, enroll.SharesPriorSpend = enrollment.SpendID, enrollment.SharesPriorSpend
				enroll.PriorSpendUnits = appendSelected(nil, priorSpendUnits, batch.positions)
			}
			answer, err := protocol.declareBatch(ctx, batch, enroll, priorSpendUnits)
			if err != nil {
				return err
			}
			for offset, patientIndex := range answer.PatientIndexes {
				response.PatientIndexes[batch.positions[offset]] = patientIndex
			}
			mutex.Lock()
			defer mutex.Unlock()
			if len(answer.DuplicateCounts) > 0 && response.DuplicateCounts == nil {
				response.DuplicateCounts = make([]uint32, len(tokens))
			}
			for offset, duplicateCount := range answer.DuplicateCounts {
				response.DuplicateCounts[batch.positions[offset]] = duplicateCount
			}
			response.ConflictPositions = append(response.ConflictPositions, answer.ConflictPositions...)
			response.UnboundedPositions = append(response.UnboundedPositions, answer.UnboundedPositions...)
			response.ReplacedPositions = append(response.ReplacedPositions, answer.ReplacedPositions...)
			response.EnrolledCount += answer.EnrolledCount
			response.RaisedPriorSpendCount += answer.RaisedPriorSpendCount
			return nil
		})
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	slices.Sort(response.UnboundedPositions)
	slices.Sort(response.ReplacedPositions)
	slices.Sort(response.ConflictPositions)
	// A duplicate may conflict both by its policy and at its kept token.
	response.ConflictPositions = slices.Compact(response.ConflictPositions)
	return response, nil
}

// Resolution maps tokens to patient indexes.
type Resolution struct {
	// Indexes and IsResolved have one element for each token. A token is
	// unresolved if it is unknown or its shard is unavailable.
	Indexes    []patient.Index
	IsResolved []bool
	// UnknownPositions and UnavailableShards are in ascending order.
	UnknownPositions  []uint32
	UnavailableShards []uint32
	// Failure is the error of the first of UnavailableShards.
	Failure error
	// refusal is set if one of UnavailableShards is overloaded.
	refusal error
}

// ResolveTokens resolves the tokens of the shards that answer before ctx ends. It fails if a shard is overloaded.
func (coordinator *Coordinator) ResolveTokens(ctx context.Context, hospital string, tokens []patient.Token) (*Resolution, error) {
	resolution, err := coordinator.resolveAvailableTokens(ctx, hospital, tokens)
	if err != nil {
		return nil, err
	}
	return resolution, resolution.refusal
}

// FindUnknownTokens returns the ascending positions of the tokens that hospital has not enrolled. It reveals and caches
// no index, so with isUngated, which needs cluster version 5, it does not wait for the archive.
func (coordinator *Coordinator) FindUnknownTokens(ctx context.Context, hospital string, tokens []patient.Token, isUngated bool) ([]uint32, error) {
	parts := coordinator.splitTokens(tokens)
	unknown, errs := make([][]uint32, len(parts)), make([]error, len(parts))
	runInParallel(len(parts), func(index int) {
		errs[index] = parts[index].visitBatches(func(batch shardTokens) error {
			query := makeResolveQuery(hospital, batch)
			query.GetResolve().IsInternal = isUngated
			result, err := coordinator.router.QueryShard(ctx, batch.shard, query)
			for _, offset := range result.GetResolution().GetUnknownPositions() {
				unknown[index] = append(unknown[index], batch.positions[offset])
			}
			return err
		})
	})
	return slices.Sorted(slices.Values(slices.Concat(unknown...))), cmp.Or(errs...)
}

// resolveAvailableTokens counts an overloaded shard as unavailable.
func (coordinator *Coordinator) resolveAvailableTokens(ctx context.Context, hospital string, tokens []patient.Token) (*Resolution, error) {
	resolution := &Resolution{Indexes: make([]patient.Index, len(tokens)), IsResolved: make([]bool, len(tokens))}
	if len(tokens) <= maxSerialTokenCount {
		if coordinator.tokens.findIndexes(hospital, tokens, resolution); !slices.Contains(resolution.IsResolved, false) {
			return resolution, nil
		}
	}
	parts := coordinator.splitUnresolvedTokens(tokens, resolution.IsResolved)
	unknown, errs := make([][]uint32, len(parts)), make([]error, len(parts))
	if len(tokens) <= maxSerialTokenCount {
		// A goroutine costs more than a few local lookups.
		parts = slices.DeleteFunc(parts, func(part shardTokens) bool {
			resolved := coordinator.resolveLocally(hospital, part)
			if resolved != nil {
				resolution.recordIndexes(part, resolved)
				coordinator.tokens.addIndexes(hospital, part, resolved.PatientIndexes)
			}
			return resolved != nil
		})
	}
	runInParallel(len(parts), func(index int) {
		errs[index] = parts[index].visitBatches(func(batch shardTokens) error {
			resolved, err := coordinator.resolveBatch(ctx, hospital, batch)
			resolution.recordIndexes(batch, resolved)
			for _, offset := range resolved.GetUnknownPositions() {
				unknown[index] = append(unknown[index], batch.positions[offset])
				resolution.IsResolved[batch.positions[offset]] = false
			}
			return err
		})
	})
	for index, err := range errs {
		if err == nil {
			continue
		}
		if !apierror.IsRetryable(err) {
			return nil, err
		}
		if apierror.GetReason(err) == apierror.Overloaded {
			resolution.refusal = err
		}
		resolution.UnavailableShards, resolution.Failure = append(resolution.UnavailableShards, parts[index].shard), cmp.Or(resolution.Failure, err)
	}
	if len(resolution.UnavailableShards) > 0 {
		// A shard is resolved as a whole, so its cached tokens do not count either.
		for position := range tokens {
			if slices.Contains(resolution.UnavailableShards, tokens[position].GetDigest().GetShard(coordinator.layout.ShardCount)) {
				resolution.IsResolved[position] = false
			}
		}
	}
	resolution.UnknownPositions = slices.Concat(unknown...)
	slices.Sort(resolution.UnknownPositions)
	return resolution, nil
}

func (resolution *Resolution) recordIndexes(batch shardTokens, resolved *pomonav1.ResolvePatientsResponse) {
	for offset, patientIndex := range resolved.GetPatientIndexes() {
		resolution.Indexes[batch.positions[offset]], resolution.IsResolved[batch.positions[offset]] = patientIndex, true
	}
}

// resolveBatch asks the shard's leader only for a miss, because an enrollment
// that any replica has applied is permanent.
func (coordinator *Coordinator) resolveBatch(
	ctx context.Context,
	hospital string,
	batch shardTokens,
) (*pomonav1.ResolvePatientsResponse, error) {
	if resolved := coordinator.resolveLocally(hospital, batch); resolved != nil {
		return resolved, nil
	}
	result, err := coordinator.router.QueryShard(ctx, batch.shard, makeResolveQuery(hospital, batch))
	if err == nil && len(batch.positions) <= maxSerialTokenCount && len(result.Resolution.GetUnknownPositions()) == 0 {
		coordinator.tokens.addIndexes(hospital, batch, result.Resolution.GetPatientIndexes())
	}
	return result.Resolution, err
}

// resolveLocally returns nil unless this node's replica knows every token.
func (coordinator *Coordinator) resolveLocally(hospital string, batch shardTokens) *pomonav1.ResolvePatientsResponse {
	resolved := &pomonav1.ResolvePatientsResponse{PatientIndexes: make([]patient.Index, 0, len(batch.positions))}
	for digests := range slices.Chunk(batch.digests, maxResolvedDigestCount*patient.DigestSize) {
		if len(resolved.PatientIndexes) > 0 {
			// The scheduler would preempt only after 10 ms, which each step of a small call would wait for.
			runtime.Gosched()
		}
		result, err := coordinator.router.QueryLocalShard(batch.shard, makeResolveQuery(hospital, shardTokens{digests: digests}))
		if err != nil || len(result.Resolution.GetUnknownPositions()) > 0 {
			return nil
		}
		resolved.PatientIndexes = append(resolved.PatientIndexes, result.Resolution.PatientIndexes...)
	}
	return resolved
}

func makeResolveQuery(hospital string, batch shardTokens) *statev1.ShardQuery {
	return &statev1.ShardQuery{
		Operation: &statev1.ShardQuery_Resolve{Resolve: &statev1.Resolve{Hospital: hospital, TokenDigests: batch.digests}},
	}
}
