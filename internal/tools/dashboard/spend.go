package dashboard

import (
	"cmp"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// spendBound caches what a study's rounds up to lastRound have reserved, by Rényi order.
type spendBound struct {
	lastRound    uint64
	unitsByOrder map[uint32]uint64
}

func computeShare(unitsByPolicy []uint64, policy *pomonav1.Policy) float64 {
	return accounting.ComputeShare(accounting.GetUnits(unitsByPolicy, int(policy.GetId())), policy.GetCapacityUnits())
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

// computeSpendBound returns what the study's finished rounds have reserved, up to its limit. It depends only on public values.
func (history *history) computeSpendBound(policy *pomonav1.Policy) uint64 {
	bound := &history.spendBound
	if lastRound := history.countFinishedRounds(); bound.unitsByOrder == nil || bound.lastRound != lastRound {
		*bound = spendBound{lastRound, map[uint32]uint64{}}
	}
	units, found := bound.unitsByOrder[policy.GetOrder()]
	if !found {
		units = history.spec.ComputeReservedUnits(bound.lastRound, int(policy.GetOrder()))
		bound.unitsByOrder[policy.GetOrder()] = units
	}
	return min(units, history.getLimitUnits(policy))
}

// computeShares returns, for each of policies, the spend of a patient who was in every round, and the grant. A study without
// a project has no grantShares. isSpendBound is as in snapshot.
func (history *history) computeShares(policies []*pomonav1.Policy, isSpendBound bool) (spentShares, grantShares []float64) {
	for _, policy := range policies {
		spentShare := computeShare(history.study.GetSpentUnits(), policy)
		if isSpendBound {
			spentShare = accounting.ComputeShare(history.computeSpendBound(policy), policy.GetCapacityUnits())
		}
		if spentShares = append(spentShares, spentShare); history.study.GetProject() != "" {
			grantShares = append(grantShares, computeShare(history.study.GetGrantUnits(), policy))
		}
	}
	return spentShares, grantShares
}
