package dashboard

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

const (
	// allowanceLifetime spaces the scans, each of which holds up a shard for milliseconds.
	allowanceLifetime = 30 * time.Second
	// partialAllowanceLifetime replaces it after a scan that missed a shard or a study.
	partialAllowanceLifetime = 5 * time.Second
	// nearlyExhaustedBinCount is the bins of the patients with less than a tenth of their allowance left.
	nearlyExhaustedBinCount = budget.HistogramBinCount / 10
)

// policyAllowance is the remaining allowance of one policy's patients.
type policyAllowance struct {
	Name    string  `json:"name"`
	Epsilon float64 `json:"epsilon"`
	// PatientCount includes the next three counts, which are disjoint.
	PatientCount   uint64 `json:"patient_count"`
	WithdrawnCount uint64 `json:"withdrawn_count"`
	// ExhaustedCount is the patients who have less left than findExhaustionThreshold returns.
	ExhaustedCount       uint64 `json:"exhausted_count"`
	NearlyExhaustedCount uint64 `json:"nearly_exhausted_count"`
	// Histogram omits the withdrawn patients.
	Histogram [budget.HistogramBinCount]uint64 `json:"histogram"`
	// Forecast is empty while no running study charges the policy.
	Forecast []forecastRow `json:"forecast"`
	// LacksStudies means that the two counts of exhausted patients and the forecast are unknown, because each depends on all studies.
	LacksStudies bool `json:"lacks_studies"`
}

// allowanceScan is one pass over the shards.
type allowanceScan struct {
	time time.Time
	// policies are those that have patients, and policyCount includes the others.
	policies    []policyAllowance
	policyCount int
	// warning says what is missing, if anything.
	warning              string
	leaderlessShardCount int
	lacksStudies         bool
}

// isExpired is true at once for a scan without patients, which costs the shards nothing to repeat, and for
// one that missed a shard that has a leader again in report.
func (scan *allowanceScan) isExpired(report *health.Report) bool {
	lifetime := allowanceLifetime
	if scan.warning != "" || scan.lacksStudies {
		lifetime = partialAllowanceLifetime
	}
	return len(scan.policies) == 0 || time.Since(scan.time) >= lifetime ||
		countLeaderlessGroups(report, health.KindBudgetShard) < scan.leaderlessShardCount
}

func countLeaderlessGroups(report *health.Report, kind string) (groupCount int) {
	for _, group := range report.Groups {
		if group.Kind == kind && group.LeaderNodeID == 0 {
			groupCount++
		}
	}
	return groupCount
}

func (collector *collector) scanAllowance(
	ctx context.Context, histories []*history, result *snapshot,
) allowanceScan {
	policies := collector.catalog.policies
	thresholdUnits := make([]uint64, budget.MaxPolicyCount)
	for _, policy := range policies {
		thresholdUnits[uint8(policy.GetId())] = findExhaustionThreshold(histories, policy)
	}
	var shards []uint32
	var shardCount int
	for _, group := range result.Health.Groups {
		if group.Kind == health.KindBudgetShard {
			if shardCount++; group.LeaderNodeID != 0 {
				shards = append(shards, group.Index)
			}
		}
	}
	totalsByPolicy, errs := collector.sumHistograms(ctx, shards, thresholdUnits, "")
	scan := allowanceScan{time: time.Now(), policies: []policyAllowance{}, policyCount: len(policies)}
	scan.leaderlessShardCount = shardCount - len(shards)
	scan.lacksStudies = !result.HasAllStudies || slices.ContainsFunc(histories, func(history *history) bool {
		return history.isRunning() && history.latestRelease == nil && history.lacksLatestRelease()
	})
	if missingCount := scan.leaderlessShardCount + len(errs); missingCount > 0 {
		scan.warning = fmt.Sprintf("Remaining allowance omits the patients of %d of %d shards, which did not answer.",
			missingCount, shardCount)
	} else if len(totalsByPolicy) > 1 {
		collector.updateCohorts(ctx, shards, histories)
	}
	for _, policy := range policies {
		if total := totalsByPolicy[policy.GetId()]; total.PatientCount > 0 {
			total.Name, total.Epsilon = policy.GetName(), policy.GetEpsilon()
			lowBalanceCount := sumCounts(total.Histogram[:nearlyExhaustedBinCount])
			total.NearlyExhaustedCount = lowBalanceCount - min(lowBalanceCount, total.ExhaustedCount)
			if total.LacksStudies = scan.lacksStudies; !total.LacksStudies {
				total.Forecast = computeForecast(histories, policy, &total, thresholdUnits[uint8(policy.GetId())])
			}
			scan.policies = append(scan.policies, total)
		}
	}
	return scan
}

// sumHistograms adds up the shards' counts by policy ID. A study restricts them to its latest cohort.
func (collector *collector) sumHistograms(
	ctx context.Context, shards []uint32, thresholdUnits []uint64, study string,
) (map[uint32]policyAllowance, []error) {
	responses := make([]*pomonav1.GetAllowanceHistogramResponse, len(shards))
	errs := callInParallel(ctx, len(shards), func(ctx context.Context, index int) (err error) {
		responses[index], err = collector.ledger.GetAllowanceHistogram(ctx,
			&pomonav1.GetAllowanceHistogramRequest{Shard: shards[index], ThresholdUnits: thresholdUnits, Study: study})
		return err
	})
	totalsByPolicy := map[uint32]policyAllowance{}
	for _, response := range responses {
		for _, histogram := range response.GetHistograms() {
			total, counts := totalsByPolicy[histogram.GetPolicyId()], histogram.GetPatientCounts()
			total.ExhaustedCount += histogram.GetBelowThresholdCount()
			total.WithdrawnCount += histogram.GetWithdrawnCount()
			for bin, count := range counts[:min(len(counts), budget.HistogramBinCount)] {
				total.Histogram[bin] += count
			}
			total.PatientCount = sumCounts(total.Histogram[:]) + total.WithdrawnCount
			totalsByPolicy[histogram.GetPolicyId()] = total
		}
	}
	return totalsByPolicy, errs
}

func sumCounts(counts []uint64) (total uint64) {
	for _, count := range counts {
		total += count
	}
	return total
}

// findExhaustionThreshold returns the balance below which the ledger denies a patient of policy in every
// study of the lowest rank that has any. Without any study it is 1.
func findExhaustionThreshold(histories []*history, policy *pomonav1.Policy) uint64 {
	thresholdUnits, minRank := uint64(1), math.MaxInt
	for _, history := range histories {
		costUnits, rank := history.getReservedCost(policy), history.computeActivityRank(policy)
		if costUnits > 0 && (rank < minRank || rank == minRank && costUnits < thresholdUnits) {
			thresholdUnits, minRank = costUnits, rank
		}
	}
	return thresholdUnits
}

// computeActivityRank orders studies from those that charge policy, through those that may resume, to those that
// have ended. Within each class, a study that has released no round comes last, because no hospital may have approved it.
func (history *history) computeActivityRank(policy *pomonav1.Policy) int {
	rank := 4
	if history.isCharging(policy) {
		rank = 0
	} else if !history.hasEnded() {
		rank = 2
	}
	if history.study.GetLatestVersion() == 0 {
		rank++
	}
	return rank
}

// getReservedCost returns the worst-case cost by which the ledger admits a patient of policy to a round, or 0
// for a malformed specification. An outcome has only the charged cost, which is lower with few dropouts.
func (history *history) getReservedCost(policy *pomonav1.Policy) uint64 {
	costUnits, found := history.reservedCostsByOrder[policy.GetOrder()]
	if !found {
		// Round 1 trains, unless every round evaluates.
		costUnits, _ = history.spec.GetMechanism(1).ComputeCostUnits(int(policy.GetOrder()))
		history.reservedCostsByOrder[policy.GetOrder()] = costUnits
	}
	return costUnits
}
