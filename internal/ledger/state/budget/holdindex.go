package budget

import (
	"cmp"
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	// TransactionDigestSize is the length of a Reserve command's transaction_digest.
	TransactionDigestSize = 20
	// maxFilteredCount is the size up to which a hold has a useful filter.
	maxFilteredCount = 128
)

type transactionDigest [TransactionDigestSize]byte

// holdIndex finds holds by transaction and by patient. It is derived from the holds, and is not stored. The zero
// value is empty.
//
// A budget read must find a patient's holds among thousands, most of which have a few patients. An entry for each
// patient and hold would slow every reservation. So a read scans one dense array of filters instead, and follows a
// pointer only where a filter matches.
type holdIndex struct {
	byTransaction map[transactionDigest]*hold
	// filters and holds correspond, and holds[n].indexPosition is n. Their order differs between replicas.
	filters []patientFilter
	holds   []*hold
}

// patientFilter is a Bloom filter of 256 bits, with two for each patient.
type patientFilter [4]uint64

func (filter *patientFilter) addPatient(index patient.Index) {
	// Fibonacci hashing, whose upper bits depend on the whole index.
	hash := index * 0x9e3779b9
	for _, bit := range [...]uint8{uint8(hash >> 24), uint8(hash >> 16)} {
		filter[bit/64] |= 1 << (bit % 64)
	}
}

func (filter *patientFilter) containsFilter(other *patientFilter) bool {
	return other[0]&^filter[0]|other[1]&^filter[1]|other[2]&^filter[2]|other[3]&^filter[3] == 0
}

// addHold uses buffer as scratch space.
func (index *holdIndex) addHold(added *hold, buffer *[]patient.Index) {
	filter := patientFilter{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	if added.admitted.CountMembers() <= maxFilteredCount {
		filter = patientFilter{}
		for batch := range added.admitted.IterateBatches(buffer) {
			for _, patientIndex := range batch {
				filter.addPatient(patientIndex)
			}
		}
	}
	added.indexPosition = len(index.holds)
	index.filters, index.holds = append(index.filters, filter), append(index.holds, added)
	if digest := added.record.TransactionDigest; len(digest) == TransactionDigestSize {
		if index.byTransaction == nil {
			index.byTransaction = map[transactionDigest]*hold{}
		}
		index.byTransaction[transactionDigest(digest)] = added
	}
}

func (index *holdIndex) removeHold(removed *hold) {
	position, last := removed.indexPosition, len(index.holds)-1
	index.filters[position], index.holds[position] = index.filters[last], index.holds[last]
	index.holds[position].indexPosition = position
	index.holds[last] = nil
	index.filters, index.holds = index.filters[:last], index.holds[:last]
	if digest := removed.record.TransactionDigest; len(digest) == TransactionDigestSize {
		delete(index.byTransaction, transactionDigest(digest))
	}
}

// visitHolds calls visit for each hold on patients[position], until that returns false for the patient. The order differs between
// replicas. It takes one hold at a time, so that the cache misses in its set overlap.
func (index *holdIndex) visitHolds(patients []patient.Index, visit func(position int, held *hold) bool) {
	type search struct {
		position int
		bits     patientFilter
		isHeld   bool
	}
	searches := make([]search, len(patients))
	for position, patientIndex := range patients {
		searches[position].position = position
		searches[position].bits.addPatient(patientIndex)
	}
	for holdPosition := 0; holdPosition < len(index.filters) && len(searches) > 0; holdPosition++ {
		filter, held := &index.filters[holdPosition], index.holds[holdPosition]
		// This loop has no branch on membership, whose misprediction would discard the loads in flight.
		for offset := range searches {
			current := &searches[offset]
			current.isHeld = filter.containsFilter(&current.bits) && held.admitted.Contains(patients[current.position])
		}
		for offset := len(searches) - 1; offset >= 0; offset-- {
			if current := &searches[offset]; current.isHeld && !visit(current.position, held) {
				*current, searches = searches[len(searches)-1], searches[:len(searches)-1]
			}
		}
	}
}

// listHolds returns the holds on a patient, in order of key.
func (index *holdIndex) listHolds(patientIndex patient.Index) (holds []*hold) {
	var bits patientFilter
	bits.addPatient(patientIndex)
	// The holds of rounds all pass the filter. Each is in other memory, so their cache misses overlap only in a loop of its own.
	candidates := make([]*hold, 0, 128)
	for position := range index.filters {
		if index.filters[position].containsFilter(&bits) {
			candidates = append(candidates, index.holds[position])
		}
	}
	isHeld := append(make([]bool, 0, 128), make([]bool, len(candidates))...)
	for position, candidate := range candidates {
		isHeld[position] = candidate.admitted.Contains(patientIndex)
	}
	for position, candidate := range candidates {
		if isHeld[position] {
			holds = append(holds, candidate)
		}
	}
	slices.SortFunc(holds, func(left, right *hold) int { return cmp.Compare(left.getKey(), right.getKey()) })
	return holds
}
