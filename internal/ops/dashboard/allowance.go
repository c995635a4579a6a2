package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

// allowanceLifetime spaces the scans, each of which holds up a shard for milliseconds.
const allowanceLifetime = 30 * time.Second

var forecastPercents = []uint64{10, 50, 90}

// policyAllowance is the remaining allowance of one policy's patients.
type policyAllowance struct {
	Name         string  `json:"name"`
	Epsilon      float64 `json:"epsilon"`
	PatientCount uint64  `json:"patient_count"`
	// ExhaustedCount is the patients without room for a round of any running study.
	ExhaustedCount uint64                           `json:"exhausted_count"`
	Histogram      [budget.HistogramBinCount]uint64 `json:"histogram"`
	// Forecast is empty while no running study charges the policy.
	Forecast []forecastRow `json:"forecast"`
}

// forecastRow is the time until Percent of the patients have no allowance left.
type forecastRow struct {
	Percent uint64 `json:"percent"`
	// AverageSeconds spreads the charges evenly over all patients.
	AverageSeconds float64 `json:"average_seconds"`
	// EarliestSeconds puts every patient in every round.
	EarliestSeconds float64 `json:"earliest_seconds"`
}

// spendRate is what the running studies charge under one policy, if each repeats its latest round.
type spendRate struct {
	// unitsPerSecond is for a patient in every round, and totalUnitsPerSecond for all patients together.
	unitsPerSecond, totalUnitsPerSecond float64
	minCostUnits                        uint64
}

func computeSpendRates(histories []*history) (rates [budget.MaxPolicyCount]spendRate) {
	for _, history := range histories {
		released := history.listReleased()
		if history.study.GetState() != pomonav1.StudyState_STUDY_STATE_RUNNING || len(released) == 0 {
			continue
		}
		latest, intervalSeconds := released[len(released)-1], history.period.Seconds()
		if intervalSeconds == 0 && len(released) > 1 {
			intervalSeconds = float64(latest.GetOpenTimeUnixMs()-released[0].GetOpenTimeUnixMs()) / 1000 / float64(len(released)-1)
		}
		for policyID, costUnits := range latest.GetCostUnits() {
			if costUnits == 0 || intervalSeconds <= 0 || policyID >= len(rates) {
				continue
			}
			rate := &rates[policyID]
			rate.unitsPerSecond += float64(costUnits) / intervalSeconds
			rate.totalUnitsPerSecond += float64(costUnits) / intervalSeconds * float64(latest.GetChargedCount())
			rate.minCostUnits = min(cmp.Or(rate.minCostUnits, costUnits), costUnits)
		}
	}
	return rates
}

// allowanceScan is one pass over the shards.
type allowanceScan struct {
	time time.Time
	// policies are those that have patients.
	policies []policyAllowance
	// warning says what is missing, if anything.
	warning string
}

func (collector *collector) scanAllowance(ctx context.Context, histories []*history, report *health.Report) allowanceScan {
	rates := computeSpendRates(histories)
	thresholdUnits := make([]uint64, len(rates))
	for policyID, rate := range rates {
		thresholdUnits[policyID] = max(rate.minCostUnits, 1)
	}
	var shards []uint32
	var shardCount int
	for _, group := range report.Groups {
		if group.Kind == health.KindBudgetShard {
			if shardCount++; group.LeaderNodeID != 0 {
				shards = append(shards, group.Index)
			}
		}
	}
	responses := make([]*pomonav1.GetAllowanceHistogramResponse, len(shards))
	errs := callInParallel(ctx, len(shards), func(ctx context.Context, index int) (err error) {
		responses[index], err = collector.ledger.GetAllowanceHistogram(ctx, &pomonav1.GetAllowanceHistogramRequest{Shard: shards[index], ThresholdUnits: thresholdUnits})
		return err
	})
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	policies, err := collector.ledger.ListPolicies(ctx, &pomonav1.ListPoliciesRequest{})
	if err != nil {
		return allowanceScan{time: time.Now(), warning: fmt.Sprintf("Policies are unavailable: %v", err)}
	}
	scan := allowanceScan{time: time.Now(), policies: buildAllowance(policies.GetPolicies(), responses, &rates)}
	if missingCount := shardCount - len(shards) + len(errs); missingCount > 0 {
		scan.warning = fmt.Sprintf("Remaining allowance omits the patients of %d of %d shards, which did not answer.", missingCount, shardCount)
	}
	return scan
}

// buildAllowance adds up the shards' responses, which may be nil.
func buildAllowance(policies []*pomonav1.Policy, responses []*pomonav1.GetAllowanceHistogramResponse, rates *[budget.MaxPolicyCount]spendRate) []policyAllowance {
	totals := map[uint32]policyAllowance{}
	var patientCount uint64
	for _, response := range responses {
		for _, histogram := range response.GetHistograms() {
			total := totals[histogram.GetPolicyId()]
			total.ExhaustedCount += histogram.GetBelowThresholdCount()
			for bin, count := range histogram.GetPatientCounts()[:min(len(histogram.GetPatientCounts()), budget.HistogramBinCount)] {
				total.Histogram[bin] += count
				total.PatientCount += count
				patientCount += count
			}
			totals[histogram.GetPolicyId()] = total
		}
	}
	allowance := []policyAllowance{}
	for _, policy := range policies {
		total := totals[policy.GetId()]
		if total.PatientCount == 0 {
			continue
		}
		total.Name, total.Epsilon, total.Forecast = policy.GetName(), policy.GetEpsilon(), []forecastRow{}
		if rate := rates[uint8(policy.GetId())]; rate.totalUnitsPerSecond > 0 {
			// Counts of charged patients are not by policy, so every policy is taken to have its share.
			averageUnitsPerSecond := min(rate.totalUnitsPerSecond/float64(patientCount), rate.unitsPerSecond)
			for _, percent := range forecastPercents {
				remainingUnits := total.findRemainingFraction(percent) * float64(policy.GetCapacityUnits())
				total.Forecast = append(total.Forecast, forecastRow{percent, remainingUnits / averageUnitsPerSecond, remainingUnits / rate.unitsPerSecond})
			}
		}
		allowance = append(allowance, total)
	}
	return allowance
}

// findRemainingFraction returns the lower edge of the bin that holds a percentile, so that no forecast is late.
func (total *policyAllowance) findRemainingFraction(percent uint64) float64 {
	bin := 0
	for count := total.Histogram[0]; 100*count < percent*total.PatientCount; count += total.Histogram[bin] {
		bin++
	}
	return float64(bin) / budget.HistogramBinCount
}
