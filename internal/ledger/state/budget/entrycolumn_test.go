package budget

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestColumnEntriesEqualThoseOfRecords(t *testing.T) {
	const patientCount = 4
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		actual, expected := newFourthVersionShard(t, patientCount), newFourthVersionShard(t, patientCount)
		for step := range 24 {
			index, units := patient.MakeIndex(testShardID, random.Uint32N(patientCount)), []uint64{30, 30, 30, 30, 30, 30, 40, 100}[random.IntN(8)]
			source := *newSpendSource([]string{"", "north", "south", "west", "east"}[random.IntN(5)], map[int]string{0: "joint"}[random.IntN(12)],
				[]uint32{4, 16, 8}[min(2, random.IntN(16))], random.IntN(6) > 0)
			effect, expectedEffect := actual.declareEntry(index, new(source), index, units), expected.declareRecordEntry(index, new(source), index, units)
			if step == int(seed%32) {
				versioned.WriteVersion(actual.store, clusterversion.Fifth)
			}
			if step%8 == 0 {
				actual.restart()
			}
			slot := patient.GetSlot(index)
			if !reflect.DeepEqual(effect, expectedEffect) || !proto.Equal(actual.readPriorSpend(index), expected.readPriorSpend(index)) ||
				actual.remainingUnits[slot] != expected.remainingUnits[slot] || !actual.itemized.Equals(expected.itemized) {
				t.Fatalf("seed %d, step %d: %d units of %+v give %+v and %v, expected %+v and %v", seed, step, units, source,
					effect, actual.readPriorSpend(index), expectedEffect, expected.readPriorSpend(index))
			}
		}
	}
}

// There are more pairs of hospitals than template numbers.
func TestSharedValuesOfAnyHospitalsNeedNoRecord(t *testing.T) {
	const hospitalCount = 400
	shard := newFourthVersionShard(t, hospitalCount*hospitalCount)
	versioned.WriteVersion(shard.store, clusterversion.Fifth)
	for hospital := range hospitalCount {
		var numbers []int
		for other := range hospitalCount {
			numbers = append(numbers, hospital*hospitalCount+other, other*hospitalCount+hospital)
		}
		command := makeEnroll(fmt.Sprint("hospital-", hospital), policiesByOrder[8], numbers, slices.Repeat([]uint64{10}, len(numbers)))
		command.GetEnroll().SharesPriorSpend = true
		shard.mustApply(command)
	}
	shard.restart()
	described := shard.describePriorSpend(patient.MakeIndex(testShardID, 399*hospitalCount+398))
	if itemizedCount := shard.itemized.GetCardinality(); itemizedCount != 0 || len(described.Entries) != 2 || described.TotalUnits != 10 {
		t.Errorf("%d patients have a record, and one has %v, expected none and 10 units in two entries", itemizedCount, described)
	}
}

func FuzzDecodeEntryPage(f *testing.F) {
	f.Add([]byte{1, 0}, []byte{2, 0, 0, 0, 3, 0, 0, 0})
	f.Fuzz(func(t *testing.T, firstNumbers, furtherNumbers []byte) {
		encoded := make([]byte, firstNumbersSize)
		copy(encoded, firstNumbers)
		encoded = append(encoded, furtherNumbers...)
		if page, err := decodeEntryPage(encoded, 1000); err == nil && !bytes.Equal(page.encodePage(), encoded) {
			t.Error("the page's encoding differs from the decoded bytes")
		}
	})
}

func TestTemplatesWithOneHashGetSeparateNumbers(t *testing.T) {
	column := entryColumn{numbersByHash: map[uint64]uint16{}}
	first, second := []byte("first"), []byte("second")
	_, secondKey := column.findTemplate(second)
	// No collision of the hash is known, so the first template also occupies the key of the second.
	column.numbersByHash[secondKey] = column.appendTemplate(first, new(statev1.SpendEntrySet))
	if number, _ := column.findTemplate(second); number != 0 {
		t.Fatalf("an absent template has number %d, expected 0", number)
	}
	column.appendTemplate(second, new(statev1.SpendEntrySet))
	for index, encoded := range [][]byte{first, second} {
		if number, _ := column.findTemplate(encoded); int(number) != index+1 {
			t.Errorf("template %q has number %d, expected %d", encoded, number, index+1)
		}
	}
}
