package dashboard

import (
	"cmp"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/health"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// spendBound caches the upper bounds of a study's spend.
type spendBound struct {
	chargedRoundCount uint64
	unitsByPolicy     map[policyKey]uint64
}

// policyKey has what a bound depends on. A restore can give a policy's ID to another.
type policyKey struct {
	order         uint32
	capacityUnits uint64
}

// countFinishedRounds includes a round that is charged and not released yet.
func (history *history) countFinishedRounds() uint64 {
	if history.study.GetReleasePending() {
		return history.study.GetCurrentRound()
	}
	return max(history.study.GetCurrentRound(), 1) - 1
}

func (history *history) countRemainingRounds() uint64 {
	return history.spec.GetRoundCount() - min(history.spec.GetRoundCount(), history.countFinishedRounds())
}

// getLimitUnits returns the most that the study may charge a patient of policy in all: its grant, or before cluster
// version 4 its max_allowance_share.
func (history *history) getLimitUnits(policy *pomonav1.Policy) uint64 {
	if history.study.GetProject() != "" {
		return accounting.GetUnits(history.study.GetGrantUnits(), int(policy.GetId()))
	}
	// A ledger that is not upgraded yet reports no ceiling.
	share := cmp.Or(history.spec.ComputeAllowedShare(policy, history.study), history.spec.GetMaxAllowanceShare())
	return accounting.ComputeShareUnits(policy.GetCapacityUnits(), share)
}

func (history *history) computeUnspentUnits(policy *pomonav1.Policy) uint64 {
	limitUnits := history.getLimitUnits(policy)
	return limitUnits - min(limitUnits, accounting.GetUnits(history.study.GetSpentUnits(), int(policy.GetId())))
}

// isCharging reports whether the study is running, and its limit allows another round under policy.
func (history *history) isCharging(policy *pomonav1.Policy) bool {
	return history.isRunning() && history.getReservedCost(policy) <= history.computeUnspentUnits(policy)
}

// computeSpentUnits returns the figure of "pomona study show".
func (history *history) computeSpentUnits(policy *pomonav1.Policy) uint64 {
	bound, key := &history.spendBound, policyKey{policy.GetOrder(), policy.GetCapacityUnits()}
	if count := health.CountChargedRounds(history.study); bound.unitsByPolicy == nil || bound.chargedRoundCount != count {
		*bound = spendBound{count, map[policyKey]uint64{}}
	}
	if units, found := bound.unitsByPolicy[key]; found {
		return units
	}
	// After an error, units is the study's limit.
	units, isUpperBound, _ := common.ComputeSpentUnits(policy, history.study, history.spec)
	if isUpperBound {
		bound.unitsByPolicy[key] = units
	}
	return units
}

// computeShares returns, for each of policies, the spend of a patient who was in every round, and the grant. A study without
// a project has no grantShares.
func (history *history) computeShares(policies []*pomonav1.Policy) (spentShares, grantShares []float64) {
	for _, policy := range policies {
		spentShares = append(spentShares, accounting.ComputeShare(history.computeSpentUnits(policy), policy.GetCapacityUnits()))
		if history.study.GetProject() != "" {
			grantShares = append(grantShares, common.ComputeShare(history.study.GetGrantUnits(), policy))
		}
	}
	return spentShares, grantShares
}
