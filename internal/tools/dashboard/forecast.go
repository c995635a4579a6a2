package dashboard

import (
	"cmp"
	"context"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// maxCohortScanCount bounds the cohorts that one scan counts. Each costs a shard one pass over that cohort.
const maxCohortScanCount = 50

var forecastPercents = []uint64{10, 50, 90}

// forecastRow is the time until Percent of the patients who have not withdrawn are exhausted. A time is nil if the
// running studies end first.
type forecastRow struct {
	Percent uint64 `json:"percent"`
	// AverageSeconds spreads the policy's charges evenly over its patients who can still be charged.
	AverageSeconds *float64 `json:"average_seconds"`
	// EarliestSeconds puts every patient in every round.
	EarliestSeconds *float64 `json:"earliest_seconds"`
}

// cohortScan divides a study's latest cohort among the policies, which its outcomes do not.
type cohortScan struct {
	time time.Time
	// sharesByPolicy sum to 1. The map is nil until a scan has found a settled round.
	sharesByPolicy map[uint32]float64
}

// updateCohorts scans the cohorts of the running studies, least recently scanned first, within stepTimeout.
func (collector *collector) updateCohorts(ctx context.Context, shards []uint32, histories []*history) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	running := slices.DeleteFunc(slices.Clone(histories), func(history *history) bool {
		return !history.isRunning() || history.latestRelease == nil
	})
	slices.SortStableFunc(running, func(a, b *history) int { return a.cohort.time.Compare(b.cohort.time) })
	for _, history := range running[:min(len(running), maxCohortScanCount)] {
		totalsByPolicy, errs := collector.sumHistograms(ctx, shards, nil, history.study.GetName())
		if len(errs) > 0 {
			return
		}
		var cohortSize uint64
		for _, total := range totalsByPolicy {
			cohortSize += total.PatientCount
		}
		if history.cohort.time = time.Now(); cohortSize > 0 {
			history.cohort.sharesByPolicy = map[uint32]float64{}
			for policyID, total := range totalsByPolicy {
				history.cohort.sharesByPolicy[policyID] = float64(total.PatientCount) / float64(cohortSize)
			}
		}
	}
}

// getShare returns 1 for a cohort that is not scanned yet, which can only make a forecast early.
func (cohort *cohortScan) getShare(policyID uint32) float64 {
	if cohort.sharesByPolicy == nil {
		return 1
	}
	return cohort.sharesByPolicy[policyID]
}

// getRoundInterval returns the study's period. Without one, it returns the median time between its retained
// rounds, which a pause does not lengthen, or else the duration of its only round.
func (history *history) getRoundInterval() time.Duration {
	if period := history.spec.GetPeriod().AsDuration(); period > 0 {
		return period
	}
	released := history.listReleased()
	var intervalsMs []int64
	for index := 1; index < len(released); index++ {
		intervalsMs = append(intervalsMs, released[index].GetOpenTimeUnixMs()-released[index-1].GetOpenTimeUnixMs())
	}
	if len(intervalsMs) == 0 {
		return time.Duration(sumDurationMs(history.latestRelease.GetTimings())) * time.Millisecond
	}
	slices.Sort(intervalsMs)
	return time.Duration(intervalsMs[(len(intervalsMs)-1)/2]) * time.Millisecond
}

// computeMeanCostFactor returns the mean cost of the study's rounds divided by that of its latest one. They differ if
// it evaluates with a noise multiplier of its own.
func (history *history) computeMeanCostFactor(policy *pomonav1.Policy) float64 {
	order, roundCount := int(policy.GetOrder()), history.spec.GetRoundCount()
	latestUnits, err := history.spec.GetMechanism(history.latestRelease.GetAttempt().GetRound()).ComputeCostUnits(order)
	if err != nil || !evaluation.HasOwnSum(history.spec.StudySpec) {
		return 1
	}
	var meanUnits float64
	for _, rounds := range history.spec.SplitRounds(1, roundCount) {
		roundUnits, _ := rounds.ComputeCostUnits(order)
		meanUnits += float64(roundUnits) * float64(rounds.Count) / float64(roundCount)
	}
	return meanUnits / float64(latestUnits)
}

// spendRate is one study's future charges to one patient.
type spendRate struct{ unitsPerSecond, durationSeconds float64 }

// findSpendTime returns the seconds until rates, which it sorts, have together charged targetUnits, or nil if they end first.
func findSpendTime(rates []spendRate, targetUnits float64) *float64 {
	slices.SortFunc(rates, func(a, b spendRate) int { return cmp.Compare(b.durationSeconds, a.durationSeconds) })
	// totalRates[index] is the rate until the study at index ends. Summing from the longest study avoids a subtraction.
	totalRates, totalRate := make([]float64, len(rates)), 0.0
	for index, rate := range rates {
		totalRate += rate.unitsPerSecond
		totalRates[index] = totalRate
	}
	var seconds float64
	for index, rate := range slices.Backward(rates) {
		intervalUnits := totalRates[index] * (rate.durationSeconds - seconds)
		if intervalUnits >= targetUnits {
			return new(seconds + targetUnits/totalRates[index])
		}
		seconds, targetUnits = rate.durationSeconds, targetUnits-intervalUnits
	}
	return nil
}

// computeForecast supposes that every running study repeats its latest round, at the mean cost of its rounds, until it
// has run all of them or spent its grant.
func computeForecast(
	histories []*history, policy *pomonav1.Policy, total *policyAllowance, thresholdUnits uint64,
) []forecastRow {
	rows := []forecastRow{}
	eligibleCount := float64(total.PatientCount - total.WithdrawnCount - total.ExhaustedCount)
	if eligibleCount == 0 {
		return rows
	}
	var averageRates, maxRates []spendRate
	for _, history := range histories {
		costUnits, interval := history.latestRelease.GetCostUnits(), history.getRoundInterval()
		if !history.isCharging(policy) || int(policy.GetId()) >= len(costUnits) || interval <= 0 {
			continue
		}
		roundUnits := float64(costUnits[policy.GetId()]) * history.computeMeanCostFactor(policy)
		chargedCount := float64(history.latestRelease.GetChargedCount()) * history.cohort.getShare(policy.GetId())
		if roundUnits == 0 {
			continue
		}
		roundCount := min(float64(history.countRemainingRounds()), float64(history.computeUnspentUnits(policy))/roundUnits)
		rate, durationSeconds := roundUnits/interval.Seconds(), roundCount*interval.Seconds()
		maxRates = append(maxRates, spendRate{rate, durationSeconds})
		if chargedCount > 0 {
			averageRates = append(averageRates, spendRate{rate * min(1, chargedCount/eligibleCount), durationSeconds})
		}
	}
	if len(averageRates) == 0 {
		return rows
	}
	for _, percent := range forecastPercents {
		remainingUnits := total.findRemainingFraction(percent) * float64(policy.GetCapacityUnits())
		spendableUnits := max(0, remainingUnits-float64(thresholdUnits))
		rows = append(rows, forecastRow{percent, findSpendTime(averageRates, spendableUnits), findSpendTime(maxRates, spendableUnits)})
	}
	return rows
}

// findRemainingFraction returns the lower edge of the bin that holds a percentile, so that no forecast is late.
func (total *policyAllowance) findRemainingFraction(percent uint64) float64 {
	bin, patientCount := 0, sumCounts(total.Histogram[:])
	for count := total.Histogram[0]; 100*count < percent*patientCount; count += total.Histogram[bin] {
		bin++
	}
	return float64(bin) / budget.HistogramBinCount
}
