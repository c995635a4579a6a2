package coordinator

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// This file bounds a person's spend, at the kept token's Rényi order, from the spend of the tokens.
//
// The sum of the tokens' charges is not a bound. A Gaussian release that included k of them had k times the
// sensitivity, and so cost k² times the charge c of one. The overlap is the difference, 2c for each pair of tokens.

const (
	unboundedUnits = math.MaxUint64
	// accessScanDuration bounds the search of the access log for direct transactions.
	accessScanDuration = 3 * time.Second
)

// convertDuplicates returns the duplicates' spend, and the part of policy's capacity that their policies do not allow.
func convertDuplicates(policy *pomonav1.Policy, duplicates []tokenBudget) (spendUnits, withheldUnits uint64) {
	for _, duplicate := range duplicates {
		units := accounting.AddUnits(duplicate.balance.DeclaredPriorSpendUnits, duplicate.Statement.DirectTransactionUnits)
		for _, spend := range duplicate.Statement.Studies {
			units = accounting.AddUnits(units, spend.CommittedUnits)
		}
		// Rényi divergence never decreases with the order, so a value bounds the spend at its own order and below only.
		if units > 0 && duplicate.Policy.Order < policy.Order {
			units = unboundedUnits
		}
		spendUnits = accounting.AddUnits(spendUnits, units)
		allowedUnits := min(policy.CapacityUnits, convertCapacity(duplicate.Policy, policy.Order))
		withheldUnits = max(withheldUnits, policy.CapacityUnits-allowedUnits)
	}
	return spendUnits, withheldUnits
}

// convertCapacity returns the spend at order that keeps the epsilon and delta of policy.
func convertCapacity(policy *pomonav1.Policy, order uint32) uint64 {
	if policy.Order == order || policy.CapacityUnits == 0 {
		return policy.CapacityUnits
	}
	units, err := accounting.ComputeCapacityUnits(policy.Epsilon, policy.Delta, int(order))
	if err != nil {
		return 0
	}
	return units
}

// boundPairwiseOverlap bounds the overlap of unsampled releases, in which each token has spent one of amounts.
func boundPairwiseOverlap(amounts []uint64) (units uint64) {
	for position, first := range amounts {
		for _, second := range amounts[:position] {
			units = accounting.AddUnits(units, accounting.MultiplyUnits(min(first, second), 2))
		}
	}
	return units
}

// boundOverlap requires final spend. The first of tokens is the kept one.
func (protocol *Protocol) boundOverlap(
	ctx context.Context, tokens []tokenBudget, assumesUnsampled bool,
) (uint64, error) {
	units, err := protocol.boundDirectOverlap(ctx, tokens, assumesUnsampled)
	if err != nil {
		return 0, err
	}
	spendsByStudy := map[string][]*pomonav1.StudySpend{}
	for _, token := range tokens {
		for _, spend := range token.Statement.Studies {
			spendsByStudy[spend.Study] = append(spendsByStudy[spend.Study], spend)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(spendsByStudy)) {
		if len(spendsByStudy[name]) == 1 {
			continue
		}
		operation := &statev1.DecisionQuery_GetStudy{GetStudy: &pomonav1.GetStudyRequest{Study: name}}
		query := &statev1.DecisionQuery{Operation: operation}
		result, err := protocol.queryDecisions(ctx, protocol.layout.GetDecisionGroup(name), query)
		if err != nil {
			return 0, err
		}
		var spec pomonav1.StudySpec
		if err := proto.Unmarshal(result.Studies[0].Spec, &spec); err != nil {
			return 0, err
		}
		units = accounting.AddUnits(units, boundStudyOverlap(&spec, spendsByStudy[name], tokens[0].Policy.Order))
	}
	return units, nil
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
	return accounting.MultiplyUnits(roundUnits, totalCount-maxCount)
}

// boundDirectOverlap is exact for the direct transactions that it finds in the access log. The others are older than
// the log, beyond accessScanDuration or part of a restore's gap.
func (protocol *Protocol) boundDirectOverlap(
	ctx context.Context, tokens []tokenBudget, assumesUnsampled bool,
) (uint64, error) {
	scan := overlapScan{tokens: tokens}
	for _, token := range tokens {
		scan.unseenUnits = append(scan.unseenUnits, token.Statement.DirectTransactionUnits)
	}
	deadline := protocol.environment.GetTime().Add(accessScanDuration)
	var cursor []byte
	for group := uint32(0); int(group) < protocol.layout.DecisionGroupCount; {
		if boundPairwiseOverlap(scan.unseenUnits) == 0 || protocol.environment.GetTime().After(deadline) {
			break
		}
		listing := &statev1.ListAccessRecords{Cursor: cursor}
		query := &statev1.DecisionQuery{Operation: &statev1.DecisionQuery_ListAccessRecords{ListAccessRecords: listing}}
		result, err := protocol.queryDecisions(router.WithLargeResult(ctx), sharding.MakeDecisionGroupID(group), query)
		if err != nil {
			return 0, err
		}
		for _, record := range result.AccessRecords.GetRecords() {
			scan.addRecord(record)
		}
		if cursor = result.AccessRecords.GetNextCursor(); len(cursor) == 0 {
			group++
		}
	}
	unseenOverlapUnits := boundPairwiseOverlap(scan.unseenUnits)
	if unseenOverlapUnits > 0 && !assumesUnsampled {
		return unboundedUnits, nil
	}
	return accounting.AddUnits(scan.overlapUnits, unseenOverlapUnits), nil
}

// overlapScan accumulates the direct transactions of a person's tokens.
type overlapScan struct {
	tokens []tokenBudget
	// unseenUnits is each token's direct spend in the transactions that have not been added.
	unseenUnits  []uint64
	overlapUnits uint64
}

func (scan *overlapScan) addRecord(record *pomonav1.AccessRecord) {
	// A transaction that was opened at cluster version 1 has no actor, and no record of its sampling.
	if record.Actor == "" || record.Transaction.GetState() != pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED {
		return
	}
	admitted, uncharged := patient.OpenPackedSet(record.PatientSet), patient.OpenPackedSet(record.UnchargedPatientSet)
	var charges []uint64
	for position, token := range scan.tokens {
		if index := token.balance.PatientIndex; !admitted.Contains(index) || uncharged.Contains(index) {
			continue
		}
		units := record.Transaction.CostUnits[token.Policy.Id]
		charges = append(charges, units)
		// Another call may have finished the merge, so the log may have charges of the kept token alone that its
		// statement lacks. Its amount therefore stays an upper bound.
		if position > 0 {
			scan.unseenUnits[position] -= min(units, scan.unseenUnits[position])
		}
	}
	scan.overlapUnits = accounting.AddUnits(scan.overlapUnits, boundPairwiseOverlap(charges))
	if len(charges) > 1 && record.Sampled {
		scan.overlapUnits = unboundedUnits
	}
}

func (protocol *Protocol) queryDecisions(
	ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery,
) (*statev1.DecisionResult, error) {
	result := &statev1.DecisionResult{}
	return result, protocol.runCall(ctx, router.Call{GroupID: id, IsQuery: true, Request: query, Result: result})
}
