package budget

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// newFourthVersionShard has patientCount patients of order 8, without prior spend.
func newFourthVersionShard(t *testing.T, patientCount int) *testShard {
	shard := &testShard{t: t, store: statestore.MemoryStore{}}
	versioned.WriteVersion(shard.store, clusterversion.Fourth)
	shard.open()
	shard.mustApply(makeEnroll("north", policiesByOrder[8], makeRange(patientCount), nil))
	return shard
}

func TestEntriesGiveTheDocumentedTotalInAnyOrder(t *testing.T) {
	for name, testCase := range map[string]struct {
		values        []testValue
		expectedUnits uint64
	}{
		"highest stands":       {[]testValue{{"north", 10, 8, false}, {"north", 30, 16, false}}, 30},
		"equal values add":     {[]testValue{{"north", 60, 8, false}, {"south", 60, 8, false}, {"", 60, 8, false}}, 180},
		"lower order":          {[]testValue{{"north", 1, 8, false}, {"north", 20, 4, false}}, math.MaxUint64},
		"lower order restated": {[]testValue{{"north", 20, 8, false}, {"north", 20, 4, false}}, 20},
		"restated by another":  {[]testValue{{"south", 20, 8, true}, {"north", 20, 4, true}}, math.MaxUint64},
		"shared total raised":  {[]testValue{{"north", 10, 8, true}, {"south", 10, 8, true}, {"north", 20, 8, true}, {"south", 20, 8, true}}, 20},
		"shared and unshared": {
			[]testValue{{"north", 10, 8, false}, {"south", 10, 8, true}, {"west", 10, 8, false}, {"west", 10, 8, true}, {"", 5, 8, true}}, 25},
	} {
		for seed := range uint64(30) {
			if units := newFourthVersionShard(t, 1).applyShuffled(rand.New(rand.NewPCG(seed, 0)), testCase.values); units != testCase.expectedUnits {
				t.Fatalf("%s, seed %d: prior spend is %d, expected %d", name, seed, units, testCase.expectedUnits)
			}
		}
	}
}

func TestSingleEntriesNeedNoRecord(t *testing.T) {
	const hospitalCount = 600
	shard := newFourthVersionShard(t, hospitalCount+1)
	for _, units := range []uint64{10, 10, 20} {
		for number := range hospitalCount {
			name := fmt.Sprint("hospital-", number)
			shard.mustApply(makeDeclaration(name, policiesByOrder[8], number, units))
			joint := makeDeclaration(name, policiesByOrder[8], hospitalCount, units)
			joint.GetEnroll().SpendId = "joint"
			shard.mustApply(joint)
		}
		shard.restart()
		shard.expectRemaining(slices.Repeat([]uint64{100 - units}, hospitalCount+1)...)
	}
	if itemizedCount := shard.itemized.GetCardinality(); itemizedCount != 0 {
		t.Errorf("%d patients have a record, expected none", itemizedCount)
	}
	if entries := shard.describePriorSpend(patient.MakeIndex(testShardID, 599)).Entries; !strings.HasPrefix(entries[0].Id, "hospital:hospital-599:") {
		t.Errorf("entries are %v, expected that of hospital-599", entries)
	}
}

func TestEntriesBeyondTheLastTemplateGetARecord(t *testing.T) {
	shard := newFourthVersionShard(t, 1)
	for number := range math.MaxUint16 {
		shard.entryColumn.internTemplate(shard.store, newSpendSource("", fmt.Sprint(number), 8, false).makeEntry(0, 1))
	}
	shard.expectSpend(30, false, testValue{"north", 30, 8, false})
}

func TestCorrectionReturnsAllowanceOnceAndIsRecorded(t *testing.T) {
	shard, wrong := newFourthVersionShard(t, 1), testValue{"north", 70, 8, false}
	shard.expectSpend(140, false, wrong, testValue{"south", 70, 8, false})
	correction := makeCorrection("hospital:north:INDEX", 7, 1)
	shard.mustApply(correction)
	if conflicts := shard.mustApply(wrong.makeCommand()).Enrollment.ConflictPositions; len(conflicts) != 1 {
		t.Errorf("conflict_positions are %v for the replaced value, expected one", conflicts)
	}
	shard.expectSpend(77, false, wrong)
	shard.expectSpend(79, false, testValue{"north", 9, 8, false})
	// A delayed retry does not undo the later import.
	shard.mustApply(correction)
	shard.expectSpend(79, false)

	listing := &statev1.ListAccessRecords{}
	records := shard.listAccessRecords(listing).AccessRecords.Records
	expected := &pomonav1.PriorSpendCorrection{EntryId: correction.GetCorrectPriorSpend().EntryId, PreviousUnits: 70, Units: 7}
	if len(records) != 1 || records[0].Actor != "operator/admin" || !proto.Equal(records[0].Correction, expected) {
		t.Errorf("access records are %v, expected one with %v", records, expected)
	}
}

func TestInvalidCorrectionChangesNothing(t *testing.T) {
	shard := newFourthVersionShard(t, 1)
	shard.expectSpend(30, false, testValue{"north", 30, 8, false})
	unknown := makeCorrection("hospital:north:INDEX", 1, 1)
	unknown.GetCorrectPriorSpend().Patient.PatientIndex++
	for command, expectedReason := range map[*statev1.ShardCommand]pomonav1.ErrorReason{
		makeCorrection("hospital:south:INDEX", 1, 1):   apierror.NotFound,
		makeCorrection(withheldEntryID, 1, 1):          apierror.NotFound,
		makeCorrection("hospital:north:INDEX", 101, 1): apierror.InvalidArgument,
		unknown: apierror.UnknownPatient,
	} {
		if reason := shard.apply(command).Error.GetReason(); reason != expectedReason {
			t.Errorf("%v has reason %v, expected %v", command, reason, expectedReason)
		}
	}
	shard.expectSpend(30, false)
}

func TestReviewsArePaged(t *testing.T) {
	const patientCount = maxListedPersonCount + 1
	shard := newFourthVersionShard(t, patientCount)
	shard.mustApply(makeEnroll("north", policiesByOrder[4], makeRange(patientCount), slices.Repeat([]uint64{1}, patientCount)))
	first := shard.listReviews()
	second := shard.listPriorSpendReviews(&pomonav1.ListPriorSpendReviewsRequest{FirstSlot: first.NextSlot}).PriorSpendReviews
	if len(first.Persons) != maxListedPersonCount || len(second.Persons) != 1 || second.NextSlot != 0 || second.UnboundedCount != patientCount {
		t.Errorf("the first page has %d persons, and the second is %v, expected %d and the last one", len(first.Persons), second, maxListedPersonCount)
	}
}
