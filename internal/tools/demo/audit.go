package demo

import (
	"context"
	"fmt"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const settlementTimeout = time.Minute

// AuditReport compares the ledger's balances with the charges that the clients saw.
type AuditReport struct {
	PatientCount int `json:"patient_count"`
	// MismatchCount patients have a balance other than their allowance less their charges.
	MismatchCount int `json:"mismatch_count"`
	// OverspentCount patients were used beyond their allowance.
	OverspentCount int `json:"overspent_count"`
	// MaxEpsilon is the highest lifetime spend, other studies included.
	MaxEpsilon float64 `json:"max_epsilon"`
}

// auditLedger fails unless every patient was charged exactly for the rounds that used their record,
// and stayed within their allowance.
func (demo *demo) auditLedger(ctx context.Context) error {
	remainingUnits, err := demo.fetchSettledBalances(ctx)
	if err != nil {
		return fmt.Errorf("read the balances: %w", err)
	}
	audit, err := compareBalances(demo.policy, demo.accounts, remainingUnits)
	if err != nil {
		return err
	}
	demo.report.Audit = audit
	demo.printLine("All %d balances match the clients' own records of whom each round used.", audit.PatientCount)
	demo.printLine("Nobody is overspent: the highest lifetime epsilon is %.4f of %v.", audit.MaxEpsilon, demo.policy.GetEpsilon())
	return nil
}

func compareBalances(policy *pomonav1.Policy, spentUnits, remainingUnits map[client.PatientIndex]uint64) (AuditReport, error) {
	audit := AuditReport{PatientCount: len(remainingUnits)}
	if len(remainingUnits) != len(spentUnits) {
		return audit, fmt.Errorf("the ledger has %d patients, expected %d", len(remainingUnits), len(spentUnits))
	}
	var maxSpentUnits uint64
	for index, spent := range spentUnits {
		maxSpentUnits = max(maxSpentUnits, spent)
		if spent > policy.GetCapacityUnits() {
			audit.OverspentCount++
		} else if remaining, found := remainingUnits[index]; !found || remaining != policy.GetCapacityUnits()-spent {
			audit.MismatchCount++
		}
	}
	if audit.OverspentCount > 0 || audit.MismatchCount > 0 {
		return audit, fmt.Errorf("the audit failed: %d patients are overspent, and %d balances differ from the clients' records",
			audit.OverspentCount, audit.MismatchCount)
	}
	var err error
	audit.MaxEpsilon, err = client.ComputeEpsilon(policy, maxSpentUnits)
	return audit, err
}

// fetchSettledBalances returns every patient's remaining allowance, once no reservation is left.
// One page holds all of the demo's patients on a shard.
func (demo *demo) fetchSettledBalances(ctx context.Context) (map[client.PatientIndex]uint64, error) {
	remainingUnits := map[client.PatientIndex]uint64{}
	for shard := range uint32(demo.cluster.Topology.ShardCount) {
		var page *pomonav1.ListBudgetsResponse
		err := pollUntil(ctx, settlementTimeout, func(ctx context.Context) (isSettled bool, err error) {
			page, err = demo.operator.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: shard})
			return page.GetHoldCount() == 0, err
		})
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
		for slot, remaining := range page.GetRemainingUnits() {
			remainingUnits[patient.MakeIndex(shard, uint32(slot))] = remaining
		}
	}
	return remainingUnits, nil
}
