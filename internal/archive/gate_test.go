package archive

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// testPolicies have a share of 100 units at testBillionths, and of none.
var testPolicies = []*pomonav1.Policy{{CapacityUnits: 100_000}, {CapacityUnits: 0}}

const testBillionths = BillionthsPerShare / 1000

// newArchivedGate returns the gate of a leader in term 2, whose write up to index 10 has counted.
func newArchivedGate() *Gate[int] {
	gate := &Gate[int]{}
	gate.RecordRestorable(ImportedIndex, 0)
	gate.AdmitCosts(10, 2, 0, nil, nil)
	gate.CountRun(ImportedIndex, 10, gate.StartRun(testBillionths))
	return gate
}

func TestGateAdmitsCostsOnlyWithinItsRules(t *testing.T) {
	for _, testCase := range []struct {
		name                             string
		divisor, index, term, barrierEnd uint64
		costUnits                        []uint64
		isExpected                       bool
	}{
		{"the whole share", 0, 12, 2, 10, []uint64{100}, true},
		{"above the share", 0, 12, 2, 10, []uint64{101}, false},
		{"a decision group's part", 4, 12, 2, 0, []uint64{25}, true},
		{"above that part", 4, 12, 2, 0, []uint64{26}, false},
		{"a policy that admits nobody", 0, 12, 2, 0, []uint64{1, 1}, true},
		{"an unknown policy", 0, 12, 2, 0, []uint64{1, 0, 1}, false},
		{"after an unarchived enrollment", 0, 12, 2, 11, []uint64{1}, false},
		{"after another leader's unarchived entry", 0, 12, 4, 0, []uint64{1}, false},
		{"of an earlier term", 0, 12, 1, 0, []uint64{1}, false},
		{"already archived", 0, 10, 2, 0, []uint64{500}, true},
	} {
		gate := newArchivedGate()
		gate.ShareDivisor = testCase.divisor
		if gate.AdmitCosts(testCase.index, testCase.term, testCase.barrierEnd, testCase.costUnits, testPolicies) != testCase.isExpected {
			t.Errorf("%s: admission is %v", testCase.name, !testCase.isExpected)
		}
	}
}

func TestGateAsksForAWriteAtHalfTheShareAndAllocatesNothing(t *testing.T) {
	gate, index, costUnits := newArchivedGate(), uint64(10), []uint64{1}
	allocationCount := testing.AllocsPerRun(49, func() {
		if index++; !gate.AdmitCosts(index, 2, 0, costUnits, testPolicies) || gate.IsUrgent() {
			t.Errorf("entry %d waits, or makes the gate urgent", index)
		}
	})
	if gate.AdmitCosts(index+1, 2, 0, costUnits, testPolicies); !gate.IsUrgent() || allocationCount != 0 {
		t.Errorf("urgency is %v after 51 of 100 units, with %v allocations for each", gate.IsUrgent(), allocationCount)
	}
}

func TestGateReleasesNothingAcrossAHoleUntilASnapshotBridgesIt(t *testing.T) {
	gate := newArchivedGate()
	gate.SkipEntries(50)
	gate.AddWaiter(70, 70, time.Time{})
	gate.AddWaiter(55, 55, time.Time{})
	gate.CountRun(50, 60, gate.StartRun(testBillionths))
	gate.RecordRestorable(49, 0)
	if released := gate.TakeReleased(); len(released) > 0 || !gate.NeedsSnapshot() {
		t.Errorf("released %v with a snapshot before the hole's end", released)
	}
	gate.RecordRestorable(52, 0)
	if released := gate.TakeReleased(); !slices.Equal(released, []int{55}) || gate.GetRestorableIndex() != 60 || !gate.IsUrgent() {
		t.Errorf("released %v at restorable index %d, expected 55 at 60, and a waiter for the next write", released, gate.GetRestorableIndex())
	}
}

// Until the segment that states the higher share has counted, a restore may charge the lower one.
func TestGateRaisesTheShareOnlyAfterItsSegmentHasCounted(t *testing.T) {
	gate := newArchivedGate()
	stated := gate.StartRun(2 * testBillionths)
	if gate.AdmitCosts(12, 2, 0, []uint64{101}, testPolicies) {
		t.Error("the gate admitted 101 units before CountRun, expected a limit of 100")
	}
	gate.CountRun(10, 12, stated)
	if !gate.AdmitCosts(13, 2, 0, []uint64{200}, testPolicies) {
		t.Error("the gate refused 200 units after CountRun, expected a limit of 200")
	}
}

// The writes overlap, fail and count in any order, and the share changes. A restore charges the share of the stored run that
// ends last, whether or not that write has counted.
func TestAnsweredCostsNeverExceedWhatARestoreCharges(t *testing.T) {
	type run struct {
		previousIndex, lastIndex uint64
		StatedShare
	}
	rapid.Check(t, func(t *rapid.T) {
		gate, appliedIndex, billionths := newArchivedGate(), uint64(10), uint64(testBillionths)
		stored, answeredUnits := run{ImportedIndex, 10, gate.stated}, map[uint64]uint64{}
		var pending []run
		t.Repeat(map[string]func(*rapid.T){
			"reserve": func(t *rapid.T) {
				units := rapid.Uint64Range(1, 60).Draw(t, "units")
				if appliedIndex++; gate.AdmitCosts(appliedIndex, 2, 0, []uint64{units}, testPolicies) {
					answeredUnits[appliedIndex] = units
				}
			},
			"set share": func(t *rapid.T) { billionths = rapid.Uint64Range(0, 2).Draw(t, "factor") * testBillionths },
			"start write": func(*rapid.T) {
				if stated := gate.StartRun(billionths); appliedIndex > gate.GetWrittenIndex() {
					pending = append(pending, run{gate.GetWrittenIndex(), appliedIndex, stated})
				}
			},
			"store write": func(t *rapid.T) {
				if len(pending) == 0 {
					t.Skip()
				}
				position := rapid.IntRange(0, len(pending)-1).Draw(t, "position")
				ended := pending[position]
				pending = slices.Delete(pending, position, position+1)
				if ended.lastIndex > stored.lastIndex || ended.lastIndex == stored.lastIndex && ended.billionths > stored.billionths {
					stored = ended
				}
				if rapid.Bool().Draw(t, "counts") {
					gate.CountRun(ended.previousIndex, ended.lastIndex, ended.StatedShare)
				}
			},
			"": func(t *rapid.T) {
				var lostUnits uint64
				for index := stored.lastIndex + 1; index <= appliedIndex; index++ {
					lostUnits += answeredUnits[index]
				}
				if chargedUnits := 100 * stored.billionths / testBillionths; lostUnits > chargedUnits || gate.GetRestorableIndex() > stored.lastIndex {
					t.Fatalf("a restore at %+v loses %d units and charges %d; the restorable index is %d",
						stored, lostUnits, chargedUnits, gate.GetRestorableIndex())
				}
			},
		})
	})
}
