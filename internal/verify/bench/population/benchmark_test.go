package population_test

import (
	"slices"
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// BenchmarkRoundBookkeeping times the generator's own work for one round of the ceiling.
func BenchmarkRoundBookkeeping(b *testing.B) {
	definition, err := workload.Load("../../../../workloads/ceiling.json")
	if err != nil {
		b.Fatal(err)
	}
	enrollment := historytest.Enroll(b, definition)
	cohort := population.NewCohort(population.ListModels(definition)[0], enrollment)
	lists := cohort.ListNamedPatients()
	b.Run("AdvanceRound", func(b *testing.B) {
		for b.Loop() {
			cohort.AdvanceRound()
		}
	})
	b.Run("ListNamedPatients", func(b *testing.B) {
		for b.Loop() {
			cohort.ListNamedPatients()
		}
	})
	b.Run("MergeLists", func(b *testing.B) {
		for b.Loop() {
			enrollment.MergeLists(lists)
		}
	})
	b.Run("SortLists", func(b *testing.B) {
		// The alternative to scanning in ledger order: sort each client's list from arbitrary order.
		for b.Loop() {
			for _, list := range lists {
				unsorted := make([]uint32, len(list))
				for offset, ledgerIndex := range list {
					unsorted[offset] = ledgerIndex * 0x9e3779b1
				}
				slices.Sort(unsorted)
			}
		}
	})
}

// BenchmarkAdvanceSmallCohort moves the window of a study that has 12 of 600 hospitals.
func BenchmarkAdvanceSmallCohort(b *testing.B) {
	definition, err := workload.Load("../../../../workloads/many_hospitals.json")
	if err != nil {
		b.Fatal(err)
	}
	models := population.ListModels(definition)
	cohort := population.NewCohort(models[len(models)-1], historytest.Enroll(b, definition))
	for b.Loop() {
		cohort.AdvanceRound()
	}
}
