package population_test

import (
	"math"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history/historytest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func parseWorkload(t *testing.T) *workload.Workload {
	definition, err := workload.Parse([]byte(historytest.WorkloadJSON))
	if err != nil {
		t.Fatal(err)
	}
	return definition
}

// checkCount allows five standard deviations of a Poisson count.
func checkCount(t *testing.T, name string, count int, expected float64) {
	t.Helper()
	if math.Abs(float64(count)-expected) > 5*math.Sqrt(expected) {
		t.Errorf("%s is %d, expected about %.0f", name, count, expected)
	}
}

func TestPatientsHaveDistinctHospitalsByWeight(t *testing.T) {
	definition := parseWorkload(t)
	definition.PatientCount, definition.HospitalCount, definition.HospitalZipfExponent = 100_200, 4, 1
	patients := population.NewPatients(definition)
	var patientsByHospitalCount [workload.MaxHospitalsPerPatient + 1]int
	firstHospitalCount := 0
	for patientIndex := range definition.PatientCount {
		hospitals := patients.AppendHospitals(nil, patientIndex)
		isHot := patientIndex < definition.HotPatientCount
		if distinct := slices.Compact(slices.Sorted(slices.Values(hospitals))); len(distinct) != len(hospitals) ||
			isHot && len(hospitals) < 3 {
			t.Fatalf("patient %d has hospitals %v", patientIndex, hospitals)
		}
		if !isHot {
			patientsByHospitalCount[len(hospitals)]++
			firstHospitalCount += 1 - int(min(hospitals[0], 1))
		}
	}
	checkCount(t, "patients first at hospital 0", firstHospitalCount, 100_000*12.0/25)
	for count, expected := range []float64{0, 80_000, 16_000, 3200, 800, 0} {
		checkCount(t, "patients by hospital count", patientsByHospitalCount[count], expected)
	}
}

func TestIdentifiersFollowLayout(t *testing.T) {
	for _, layout := range []workload.Layout{workload.LayoutByHospital, workload.LayoutShuffled, workload.LayoutSparse} {
		definition := parseWorkload(t)
		definition.PatientIDLayout = layout
		patients := population.NewPatients(definition)
		tokens := population.NewTokens(patients)
		isSeen, sortKeys := map[patient.Token]bool{{}: true}, make([]int, definition.PatientCount)
		for patientIndex := range definition.PatientCount {
			identifier, token := tokens.GetIdentifier(patientIndex), tokens.GetToken(patientIndex)
			isDense := identifier < uint64(definition.PatientCount)
			if isSeen[token] || isDense == (layout == workload.LayoutSparse) {
				t.Fatalf("%s: patient %d has identifier %d, which is repeated or out of range", layout, patientIndex, identifier)
			}
			if isSeen[token] = true; isDense && patientIndex >= definition.HotPatientCount {
				sortKeys[identifier] = 1 + int(patients.AppendHospitals(nil, patientIndex)[0])
			}
		}
		if layout != workload.LayoutSparse && slices.IsSorted(sortKeys) != (layout == workload.LayoutByHospital) {
			t.Errorf("%s: hot first and then by hospital is %t", layout, slices.IsSorted(sortKeys))
		}
	}
}

func TestCohortWindowAdvancesAndEveryHospitalNamesItsPatients(t *testing.T) {
	for _, clientCount := range []int{5, 12, 100} {
		definition := parseWorkload(t)
		group := &definition.ModelGroups[0]
		group.ClientCount, group.CohortSize, group.CohortChurn = clientCount, 200, 0.5
		model, enrollment, patients := population.ListModels(definition)[0], historytest.Enroll(t, definition),
			population.NewPatients(definition)
		if len(model.Clients) != clientCount {
			t.Fatalf("the model has %d clients, expected %d", len(model.Clients), clientCount)
		}
		cohort := population.NewCohort(model, enrollment)
		var previous *roaring.Bitmap
		// 100 rounds of 50 new patients go around the permutation more than once.
		for roundIndex := range 100 {
			lists := cohort.ListNamedPatients()
			namingHospitals := map[uint32][]uint16{}
			for number, list := range lists {
				if !slices.IsSorted(list) {
					t.Fatalf("client %d names %v, expected ascending order", number, list)
				}
				for _, ledgerIndex := range list {
					patientIndex := enrollment.PatientIndexes[enrollment.GetPosition(ledgerIndex)]
					namingHospitals[patientIndex] = append(namingHospitals[patientIndex], model.Clients[number].Hospital)
				}
			}
			hotCount := 0
			for patientIndex, hospitals := range namingHospitals {
				expected := slices.DeleteFunc(patients.AppendHospitals(nil, int(patientIndex)),
					func(hospital uint16) bool { return model.GetHospitalClientCount(hospital) == 0 })
				if slices.Sort(expected); !slices.Equal(hospitals, expected) {
					t.Fatalf("patient %d is named by hospitals %v, expected %v", patientIndex, hospitals, expected)
				}
				if int(patientIndex) < definition.HotPatientCount {
					hotCount++
				}
			}
			members := enrollment.MergeLists(lists)
			if members.GetCardinality() != 200 || hotCount != 100 || previous != nil && members.AndCardinality(previous) != 150 {
				t.Fatalf("%d clients, round %d: %d patients, %d hot; expected 200, 100 hot, and 50 new",
					clientCount, roundIndex, members.GetCardinality(), hotCount)
			}
			previous = members
			cohort.AdvanceRound()
		}
	}
}

func TestSamplingRateThinsEachRoundIndependently(t *testing.T) {
	definition := parseWorkload(t)
	definition.ModelGroups[0].SamplingRate, definition.ModelGroups[0].CohortChurn = 0.5, 0
	enrollment := historytest.Enroll(t, definition)
	cohort := population.NewCohort(population.ListModels(definition)[0], enrollment)
	first := enrollment.MergeLists(cohort.ListNamedPatients())
	cohort.AdvanceRound()
	checkCount(t, "named patients", int(first.GetCardinality()), 1000)
	checkCount(t, "patients named twice", int(first.AndCardinality(enrollment.MergeLists(cohort.ListNamedPatients()))), 500)
}

func TestPlansFollowRates(t *testing.T) {
	definition := parseWorkload(t)
	definition.ClientDropoutRate, definition.StragglerFraction, definition.ModelGroups[0].ClientCount = 0.2, 0.1, 20_000
	model := population.ListModels(definition)[0]
	var dropoutCounts [population.NoDropout + 1]int
	stragglerCount := 0
	for _, plan := range model.PlanRound(0) {
		dropoutCounts[plan.Dropout]++
		if plan.TrainingDelay >= model.GetPeriodFraction(0.3) {
			stragglerCount++
		}
	}
	checkCount(t, "stragglers", stragglerCount, 2000)
	for _, count := range dropoutCounts[:population.NoDropout] {
		checkCount(t, "dropouts at one point", count, 1000)
	}

	definition.ClientDropoutRate, definition.HospitalDropoutRate = 0, 1
	plans := model.PlanRound(0)
	for number, id := range model.Clients {
		if first := plans[model.ClientOffsets[id.Hospital]]; plans[number].Dropout != first.Dropout ||
			first.Dropout == population.NoDropout {
			t.Fatalf("client %v drops at point %d, expected its hospital's point %d", id, plans[number].Dropout, first.Dropout)
		}
	}
}

func TestTransactionsFollowRates(t *testing.T) {
	definition := parseWorkload(t)
	definition.HotPatientCount = 3
	definition.DirectTransactions = workload.DirectTransactions{RatePerSecond: 1100, MaxPatientCount: 1, AbandonFraction: 0.1}
	var count, hottestCount, abandonedCount int
	for plan := range population.PlanTransactions(definition) {
		count++
		hottestCount += 1 - min(plan.PatientIndexes[0], 1)
		if plan.IsAbandoned {
			abandonedCount++
		}
	}
	checkCount(t, "transactions", count, 33_000)
	checkCount(t, "transactions of patient 0", hottestCount, 18_000)
	checkCount(t, "abandoned transactions", abandonedCount, 3300)
}

func TestRestrictedCohortNamesTheSamePatients(t *testing.T) {
	for _, clientCount := range []int{8, 100} {
		definition := parseWorkload(t)
		definition.ModelGroups[0].ClientCount, definition.ModelGroups[0].CohortSize = clientCount, 400
		isIncluded := make([]bool, definition.HospitalCount)
		for hospital := range isIncluded {
			isIncluded[hospital] = hospital%3 == 1
		}
		model, enrollment := population.ListModels(definition)[0], historytest.Enroll(t, definition)
		enrollment.RestrictToHospitals(isIncluded)
		whole, restricted := population.NewCohort(model, historytest.Enroll(t, definition)), population.NewCohort(model, enrollment)
		for roundIndex := range 3 {
			lists := restricted.ListNamedPatients()
			for number, expected := range whole.ListNamedPatients() {
				if !isIncluded[model.Clients[number].Hospital] {
					expected = nil
				}
				if !slices.Equal(lists[number], expected) {
					t.Fatalf("%d clients, round %d: client %d names %v, expected %v",
						clientCount, roundIndex, number, lists[number], expected)
				}
			}
			whole.AdvanceRound()
			restricted.AdvanceRound()
		}
	}
}

func TestEnrollmentSkipsEarlierPatients(t *testing.T) {
	definition := parseWorkload(t)
	ledgerIndexes := make([]patient.Index, definition.PatientCount)
	for index := range uint32(len(ledgerIndexes)) {
		ledgerIndexes[index] = patient.MakeIndex(index%2, 100*(index%2+1)+index/2)
	}
	enrollment := testutil.Must(population.NewEnrollment(population.NewPatients(definition), 2, ledgerIndexes))
	named := slices.Concat(population.NewCohort(population.ListModels(definition)[0], enrollment).ListNamedPatients()...)
	if !slices.Equal(enrollment.FirstSlots, []uint32{100, 200}) || len(named) == 0 {
		t.Fatalf("FirstSlots is %v with %d named patients, expected [100 200] and some", enrollment.FirstSlots, len(named))
	}
	for _, ledgerIndex := range named {
		if found := ledgerIndexes[enrollment.PatientIndexes[enrollment.GetPosition(ledgerIndex)]]; found != ledgerIndex {
			t.Fatalf("the position of ledger index %#x has the patient with %#x", ledgerIndex, found)
		}
	}
	ledgerIndexes[0]--
	if _, err := population.NewEnrollment(population.NewPatients(definition), 2, ledgerIndexes); err == nil {
		t.Error("slots with a gap were accepted, expected an error")
	}
}
