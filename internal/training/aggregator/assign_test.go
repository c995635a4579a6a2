package aggregator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newPatientList(indexes, eligible []patient.Index) *patientList {
	list := testutil.Must(decodePatientList(testutil.Must(patient.EncodeList(indexes))))
	list.setEligible(eligible)
	return list
}

func listAssigned(list *patientList) []patient.Index {
	return list.mask.AppendSelected(nil, testutil.Must(patient.DecodeList(nil, list.encoded)))
}

func TestEachAdmittedPatientHasExactlyOneClient(t *testing.T) {
	// Few distinct values make lists overlap, and these lie on both sides of every boundary.
	indexGenerator := rapid.SampledFrom(
		[]patient.Index{
			0,
			1,
			63,
			64,
			patient.BlockSlotCount - 1,
			patient.BlockSlotCount,
			1<<24 - 1,
			1 << 24,
			7<<24 + 12345,
			math.MaxUint32,
		},
	)
	drawSet := func(t *rapid.T, label string) *patient.Set {
		return patient.NewSet(rapid.SliceOf(indexGenerator).Draw(t, label)...)
	}
	rapid.Check(t, func(t *rapid.T) {
		lists := make([]*patientList, rapid.IntRange(1, 6).Draw(t, "clientCount"))
		confirmedSets, expectedNamed := make([]*patient.Set, len(lists)), patient.NewSet()
		for index := range lists {
			confirmedSets[index] = drawSet(t, "named")
			indexes := confirmedSets[index].ToArray()
			confirmedSets[index].AndNot(drawSet(t, "unconfirmed"))
			lists[index] = newPatientList(indexes, confirmedSets[index].ToArray())
			expectedNamed.Or(confirmedSets[index])
		}
		named := collectPatients(lists).all
		if !named.Equals(expectedNamed) {
			t.Fatalf("named set is %v, expected %v", named, expectedNamed)
		}
		admitted := named.Clone()
		admitted.AndNot(drawSet(t, "denied"))
		collectPatients(lists).assignPatients(roaring.AndNot(named, admitted))
		releaseIndexes(lists)

		var allAssigned []patient.Index
		for index, list := range lists {
			for _, assigned := range listAssigned(list) {
				if !confirmedSets[index].Contains(assigned) {
					t.Fatalf("client %d was assigned patient %d, which it may not use", index, assigned)
				}
				allAssigned = append(allAssigned, assigned)
			}
		}
		if slices.Sort(allAssigned); !slices.Equal(allAssigned, admitted.ToArray()) || !collectAssigned(lists).Equals(admitted) {
			t.Fatalf("assigned patients are %v, expected each of %v once", allAssigned, admitted)
		}
	})
}

// The probability that one of three clients never wins in 100 rounds is 3 × (2/3)^100, or 1e-17.
func TestSharedPatientRotatesAmongClients(t *testing.T) {
	winCounts := make([]int, 3)
	for range 100 {
		lists := make([]*patientList, len(winCounts))
		for index := range lists {
			lists[index] = newPatientList([]patient.Index{5}, []patient.Index{5})
		}
		collectPatients(lists).assignPatients(patient.NewSet())
		for index, list := range lists {
			winCounts[index] += len(listAssigned(list))
		}
	}
	if slices.Min(winCounts) == 0 {
		t.Errorf("win counts are %v, expected every client to get the patient in some round", winCounts)
	}
}

// drawCohort returns each client's patients, among patientCount on 16 shards.
func drawCohort(clientCount, patientsPerClient int, patientCount uint32) [][]patient.Index {
	random := rand.New(rand.NewPCG(1, 2))
	cohort := make([][]patient.Index, clientCount)
	for client := range cohort {
		for range patientsPerClient {
			cohort[client] = append(cohort[client], patient.MakeIndex(random.Uint32N(16), random.Uint32N(patientCount/16)))
		}
		slices.Sort(cohort[client])
		cohort[client] = slices.Compact(cohort[client])
	}
	return cohort
}

func newPatientLists(cohort [][]patient.Index) (lists []*patientList) {
	for _, indexes := range cohort {
		lists = append(lists, newPatientList(indexes, indexes))
	}
	return lists
}

// The lists span several workers and many batches of random words, and give bitmap containers on every shard.
func TestLongListsGiveEachAdmittedPatientToOneClient(t *testing.T) {
	checkAssignment(t, drawCohort(22, 100_000, 14e6))
}

// Groups of nearby slots take other loops than scattered ones. These lists have both kinds, and every size of gap in between.
func TestDenseListsGiveEachAdmittedPatientToOneClient(t *testing.T) {
	for _, patientsPerClient := range []int{1000, 3000, 10_000, 100_000} {
		checkAssignment(t, drawCohort(5, patientsPerClient, 80_000))
	}
}

// checkAssignment denies the patients of the fourth client.
func checkAssignment(t *testing.T, cohort [][]patient.Index) {
	t.Helper()
	lists, claimed := newPatientLists(cohort), patient.NewSet(cohort[3]...)
	named := collectPatients(lists).all
	collectPatients(lists).assignPatients(claimed)
	for client, list := range lists {
		for _, index := range listAssigned(list) {
			if !claimed.CheckedAdd(index) {
				t.Fatalf("client %d has patient %d, which is denied or has another client", client, index)
			}
		}
	}
	expected := patient.NewSet(slices.Concat(cohort...)...)
	if !named.Equals(expected) || !claimed.Equals(expected) {
		t.Errorf("%d patients are named and %d are assigned or denied, expected the same %d",
			named.GetCardinality(), claimed.GetCardinality(), expected.GetCardinality())
	}
}

// Each count has mean 1,000 and standard deviation 27.
func TestCommonPatientsAreSpreadOverTheClients(t *testing.T) {
	indexes := make([]patient.Index, 4000)
	for slot := range indexes {
		indexes[slot] = patient.Index(slot)
	}
	lists := newPatientLists(slices.Repeat([][]patient.Index{indexes}, 4))
	collectPatients(lists).assignPatients(patient.NewSet())
	for client, list := range lists {
		if count := len(listAssigned(list)); count < 800 || count > 1200 {
			t.Errorf("client %d has %d of 4,000 common patients, expected 800 to 1,200", client, count)
		}
	}
}

func TestDenseCohortSurvivesEncoding(t *testing.T) {
	// A block with more than 4,096 members becomes a bitmap container instead of an array.
	var indexes []patient.Index
	for slot := uint32(0); slot < 3*patient.BlockSlotCount; slot += 1 + slot/patient.BlockSlotCount*20 {
		indexes = append(indexes, patient.MakeIndex(2, slot))
	}
	decoded, err := patient.DecodeSet(patient.EncodeSet(collectPatients(newPatientLists([][]patient.Index{indexes})).all))
	if err != nil || !slices.Equal(decoded.ToArray(), indexes) {
		t.Errorf("decoded set differs from the %d named patients, with error %v", len(indexes), err)
	}
}

// drawEnrolledCohort returns 21% of the patients of each of 60 hospitals. Those have enrolled 14M patients in turn, in batches
// that have consecutive slots, and a fifth of the patients belong to a second hospital.
func drawEnrolledCohort() [][]patient.Index {
	const hospitalCount, batchSlotCount = 60, 2048
	random, cohort := rand.New(rand.NewPCG(1, 2)), make([][]patient.Index, hospitalCount)
	for shard := range uint32(16) {
		for slot := range uint32(14e6 / 16) {
			if random.IntN(100) >= 21 {
				continue
			}
			first, second := int(slot/batchSlotCount%hospitalCount), random.IntN(5*hospitalCount)
			if cohort[first] = append(cohort[first], patient.MakeIndex(shard, slot)); second < hospitalCount && second != first {
				cohort[second] = append(cohort[second], patient.MakeIndex(shard, slot))
			}
		}
	}
	return cohort
}

func BenchmarkAssignEnrolledPatients(b *testing.B) {
	lists := newPatientLists(drawEnrolledCohort())
	denied := collectPatients(lists[:3]).all
	for b.Loop() {
		collectPatients(lists).assignPatients(denied)
	}
}

// BenchmarkAssignPatients makes both passes over 3.4M namings of 3M patients, or over a smaller cohort.
func BenchmarkAssignPatients(b *testing.B) {
	for _, load := range []struct{ clientCount, patientsPerClient, deniedPercent, patientCount int }{
		{2000, 1700, 1, 14e6}, {64, 53_000, 5, 14e6}, {64, 53_000, 90, 14e6}, {64, 1800, 5, 14e6},
		{2000, 1700, 1, 140e6}, {64, 1800, 5, 140e6}, {12, 400, 10, 140e6},
	} {
		b.Run(fmt.Sprintf("%+v", load), func(b *testing.B) {
			lists := newPatientLists(drawCohort(load.clientCount, load.patientsPerClient, uint32(load.patientCount)))
			denied := collectPatients(lists[:load.clientCount*load.deniedPercent/100]).all
			for b.Loop() {
				collectPatients(lists).assignPatients(denied)
			}
		})
	}
}
