package coordinator

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// studyBatchLength studies take one round trip, and at most 64 MiB of specifications.
const studyBatchLength = 128

// This file bounds a person's spend, at the kept token's Rényi order, from the spend of the tokens.
//
// The sum of the tokens' charges is not a bound. A Gaussian release that included k of them had k times the
// sensitivity, and so cost k² times the charge c of one. The overlap is the difference, 2c for each pair of tokens.

const unboundedUnits = math.MaxUint64

// boundPairwiseOverlap bounds the overlap of unsampled releases, in which each token has spent one of amounts.
func boundPairwiseOverlap(amounts []uint64) (units uint64) {
	for position, first := range amounts {
		for _, second := range amounts[:position] {
			units = accounting.AddUnits(units, accounting.MultiplyUnits(min(first, second), 2))
		}
	}
	return units
}

// boundOverlap requires final spend and a complete search. The first of tokens is the kept one.
func (protocol *Protocol) boundOverlap(ctx context.Context, scan overlapScan, assumesUnsampled bool) (uint64, error) {
	// No mechanism is known for direct transactions of version 1, a restore's gap, or a study that a restore has lost.
	tokens, units, unexplainedUnits := scan.tokens, scan.OverlapUnits, scan.boundUnseenOverlap()
	if scan.isUnseenOverlapUnsampled() {
		units, unexplainedUnits = accounting.AddUnits(units, unexplainedUnits), 0
	}
	spendsByStudy := map[string][]*pomonav1.StudySpend{}
	for _, token := range tokens {
		for _, spend := range token.Statement.Studies {
			spendsByStudy[spend.Study] = append(spendsByStudy[spend.Study], spend)
		}
	}
	sharedNames := slices.DeleteFunc(slices.Sorted(maps.Keys(spendsByStudy)), func(name string) bool { return len(spendsByStudy[name]) == 1 })
	for names := range slices.Chunk(sharedNames, studyBatchLength) {
		studiesByName, err := protocol.fetchStudies(ctx, names)
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			var spec pomonav1.StudySpec
			if err := proto.Unmarshal(studiesByName[name].GetSpec(), &spec); err != nil {
				return 0, err
			}
			if overlapUnits := boundStudyOverlap(&spec, spendsByStudy[name], tokens[0].Policy.Order); studiesByName[name] == nil {
				unexplainedUnits = accounting.AddUnits(unexplainedUnits, overlapUnits)
			} else {
				units = accounting.AddUnits(units, overlapUnits)
			}
		}
	}
	if unexplainedUnits > 0 && !assumesUnsampled {
		return unboundedUnits, nil
	}
	return accounting.AddUnits(units, unexplainedUnits), nil
}

// boundStudyOverlap assumes that the tokens shared as many rounds as their totals allow.
func boundStudyOverlap(spec *pomonav1.StudySpec, spends []*pomonav1.StudySpend, order uint32) uint64 {
	var amounts []uint64
	var totalCount, maxCount uint64
	for _, spend := range spends {
		amounts = append(amounts, spend.CommittedUnits)
		totalCount, maxCount = totalCount+spend.RoundCount, max(maxCount, spend.RoundCount)
	}
	if cmp.Or(spec.SamplingRate, 1) == 1 {
		return boundPairwiseOverlap(amounts)
	}
	// With sampling, k² is no bound. Some token is drawn with a probability of at most kq, and the sum then moves by at
	// most k clip norms. The divergence is quasi-convex, so the round costs no more than that mechanism.
	tokenCount := float64(len(spends))
	roundUnits, err := accounting.ComputeCostUnits(
		spec.NoiseMultiplier/tokenCount, min(1, tokenCount*spec.SamplingRate), int(order))
	if err != nil {
		return unboundedUnits
	}
	units := accounting.MultiplyUnits(roundUnits, totalCount-maxCount)
	if evaluation.HasOwnSum(spec) {
		// Evaluation rounds are not sampled, and any part of the amounts may be theirs.
		units = accounting.AddUnits(units, boundPairwiseOverlap(amounts))
	}
	return units
}

func (protocol *Protocol) queryDecisions(
	ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery,
) (*statev1.DecisionResult, error) {
	result := &statev1.DecisionResult{}
	return result, protocol.runCall(ctx, router.Call{GroupID: id, IsQuery: true, Request: query, Result: result})
}
