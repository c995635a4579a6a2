package population

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// TransactionPlan is one direct transaction.
type TransactionPlan struct {
	ScheduledTime time.Duration
	// PatientIndexes are distinct and hot.
	PatientIndexes          []int
	IsAbandoned, IsReplayed bool
}

// PlanTransactions yields the workload's direct transactions in order of time.
func PlanTransactions(definition *workload.Workload) iter.Seq[TransactionPlan] {
	return func(yield func(TransactionPlan) bool) {
		direct := definition.DirectTransactions
		if direct.RatePerSecond == 0 {
			return
		}
		hotPatients := draw.NewDistribution(draw.ListZipfWeights(definition.HotPatientCount, 1))
		rootSeed := draw.NewValue(definition.Seed, "direct transactions")
		var arrival workload.Seconds
		for index := 0; ; index++ {
			seed := rootSeed.Derive(index)
			arrival -= workload.Seconds(math.Log1p(-seed.Derive(-1).ToFraction()) / direct.RatePerSecond)
			if arrival >= definition.Duration {
				return
			}
			plan := TransactionPlan{
				ScheduledTime: arrival.ToDuration(),
				IsAbandoned:   seed.Derive(-2).ToFraction() < direct.AbandonFraction,
				IsReplayed:    seed.Derive(-3).ToFraction() < replayFraction,
			}
			patientCount := 1 + seed.Derive(-4).ToIndex(direct.MaxPatientCount)
			for drawCount := 0; len(plan.PatientIndexes) < patientCount; drawCount++ {
				if patientIndex := hotPatients.DrawIndex(seed.Derive(drawCount)); !slices.Contains(plan.PatientIndexes, patientIndex) {
					plan.PatientIndexes = append(plan.PatientIndexes, patientIndex)
				}
			}
			if !yield(plan) {
				return
			}
		}
	}
}
