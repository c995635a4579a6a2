package population

import (
	"fmt"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// Enrollment is the patients in the ledger's order, with their hospitals. It is immutable
// once a cohort uses it.
//
// Clients must name patients in ascending ledger order. Scanning a cohort in that order reads each
// column sequentially and leaves every client's list sorted, so no round sorts anything.
type Enrollment struct {
	history.Directory
	// FirstSlots has, by shard, the number of patients that the ledger had before the workload's.
	FirstSlots []uint32
	// Positions maps a patient index to its position.
	Positions []uint32
	// The hospitals of a position are hospitals[hospitalOffsets[position]:hospitalOffsets[position+1]].
	hospitalOffsets []uint32
	hospitals       []uint16
	// signalCoordinates is indexed by position. Clients read it at random, so it is kept small.
	signalCoordinates []uint8
	// These are set by RestrictToHospitals. includedPatients has a bit for each patient index.
	isHospitalIncluded []bool
	includedPatients   []uint64
	includedFraction   float64
}

// NewEnrollment takes each patient's ledger index, by patient index. The workload's patients must have
// consecutive slots on each shard.
func NewEnrollment(patients *Patients, shardCount int, ledgerIndexes []patient.Index) (*Enrollment, error) {
	patientCount := len(ledgerIndexes)
	shardOffsets, firstSlots := make([]uint32, shardCount+1), make([]uint32, shardCount)
	for patientIndex, ledgerIndex := range ledgerIndexes {
		shard := int(patient.GetShard(ledgerIndex))
		if shard >= shardCount {
			return nil, fmt.Errorf("patient %d is on shard %d, expected less than shard_count %d", patientIndex, shard, shardCount)
		}
		if slot := patient.GetSlot(ledgerIndex); shardOffsets[shard+1] == 0 || slot < firstSlots[shard] {
			firstSlots[shard] = slot
		}
		shardOffsets[shard+1]++
	}
	for shard := range shardCount {
		shardOffsets[shard+1] += shardOffsets[shard]
	}
	enrollment := &Enrollment{
		Directory:         history.Directory{ShardOffsets: shardOffsets, PatientIndexes: make([]uint32, patientCount)},
		FirstSlots:        firstSlots,
		signalCoordinates: make([]uint8, patientCount),
		Positions:         make([]uint32, patientCount),
		hospitalOffsets:   make([]uint32, patientCount+1),
		includedFraction:  1,
	}
	isTaken := make([]bool, patientCount)
	for patientIndex, ledgerIndex := range ledgerIndexes {
		position := enrollment.GetPosition(ledgerIndex)
		if position >= shardOffsets[patient.GetShard(ledgerIndex)+1] || isTaken[position] {
			return nil, fmt.Errorf("patient %d has ledger index %#x, expected a distinct slot, and no other patient between the workload's",
				patientIndex, ledgerIndex)
		}
		isTaken[position] = true
		enrollment.Positions[patientIndex], enrollment.PatientIndexes[position] = position, uint32(patientIndex)
	}
	enrollment.drawHospitals(patients)
	return enrollment, nil
}

// drawHospitals fills the hospital columns, each shard in parallel.
func (enrollment *Enrollment) drawHospitals(patients *Patients) {
	offsets := enrollment.ShardOffsets
	shardHospitals := make([][]uint16, len(offsets)-1)
	var running sync.WaitGroup
	for shard := range shardHospitals {
		running.Go(func() {
			var hospitals []uint16
			for position := offsets[shard]; position < offsets[shard+1]; position++ {
				enrollment.signalCoordinates[position] = uint8(enrollment.PatientIndexes[position] % workload.SignalCoordinateCount)
				hospitals = patients.AppendHospitals(hospitals, int(enrollment.PatientIndexes[position]))
				enrollment.hospitalOffsets[position+1] = uint32(len(hospitals))
			}
			shardHospitals[shard] = hospitals
		})
	}
	running.Wait()
	for shard := range shardHospitals {
		for position := offsets[shard]; position < offsets[shard+1]; position++ {
			enrollment.hospitalOffsets[position+1] += enrollment.hospitalOffsets[offsets[shard]]
		}
	}
	enrollment.hospitals = slices.Concat(shardHospitals...)
}

// RestrictToHospitals makes cohorts list only these hospitals' clients, and track only their patients.
func (enrollment *Enrollment) RestrictToHospitals(isIncluded []bool) {
	enrollment.isHospitalIncluded, enrollment.includedPatients = isIncluded, make([]uint64, (len(enrollment.Positions)+63)/64)
	includedCount := 0
	for position, patientIndex := range enrollment.PatientIndexes {
		if slices.ContainsFunc(enrollment.listHospitals(uint32(position)), func(hospital uint16) bool { return isIncluded[hospital] }) {
			enrollment.includedPatients[patientIndex/64] |= 1 << (patientIndex % 64)
			includedCount++
		}
	}
	enrollment.includedFraction = float64(includedCount) / float64(len(enrollment.Positions))
}

func (enrollment *Enrollment) isIncluded(patientIndex int) bool {
	return enrollment.includedPatients == nil || enrollment.includedPatients[patientIndex/64]&(1<<(patientIndex%64)) != 0
}

// GetPosition returns the position of a ledger index.
func (enrollment *Enrollment) GetPosition(ledgerIndex patient.Index) uint32 {
	shard := patient.GetShard(ledgerIndex)
	return enrollment.ShardOffsets[shard] + patient.GetSlot(ledgerIndex) - enrollment.FirstSlots[shard]
}

// CountSignal returns how many of the patients contribute at each coordinate.
func (enrollment *Enrollment) CountSignal(ledgerIndexes []patient.Index) (counts [workload.SignalCoordinateCount]int) {
	var coordinates [256]uint8
	for batch := range slices.Chunk(ledgerIndexes, len(coordinates)) {
		// With the lookups in their own loop, their cache misses overlap.
		for offset, ledgerIndex := range batch {
			coordinates[offset] = enrollment.signalCoordinates[enrollment.GetPosition(ledgerIndex)]
		}
		for _, coordinate := range coordinates[:len(batch)] {
			counts[coordinate]++
		}
	}
	return counts
}

func (enrollment *Enrollment) listHospitals(position uint32) []uint16 {
	return enrollment.hospitals[enrollment.hospitalOffsets[position]:enrollment.hospitalOffsets[position+1]]
}

// MergeLists returns the positions of the patients in any of the lists of ledger indexes.
func (enrollment *Enrollment) MergeLists(lists [][]patient.Index) *roaring.Bitmap {
	totalLength := 0
	for _, list := range lists {
		totalLength += len(list)
	}
	builder := enrollment.newSetBuilder(totalLength)
	for _, list := range lists {
		for _, ledgerIndex := range list {
			builder.addPosition(enrollment.GetPosition(ledgerIndex))
		}
	}
	return builder.buildSet()
}

// setBuilder collects positions in any order. Setting bits in one flat array is several times faster
// than adding to a Roaring bitmap out of order, but costs a pass over the whole array, so a small set
// is a list instead.
type setBuilder struct {
	words     []uint64
	positions []uint32
}

func (enrollment *Enrollment) newSetBuilder(expectedCount int) setBuilder {
	if wordCount := (len(enrollment.Positions) + 63) / 64; expectedCount >= wordCount/16 {
		return setBuilder{words: make([]uint64, wordCount)}
	}
	return setBuilder{}
}

func (builder *setBuilder) addPosition(position uint32) {
	if builder.words != nil {
		builder.words[position/64] |= 1 << (position % 64)
	} else {
		builder.positions = append(builder.positions, position)
	}
}

func (builder *setBuilder) buildSet() *roaring.Bitmap {
	set := roaring.FromDense(builder.words, true)
	slices.Sort(builder.positions)
	set.AddMany(builder.positions)
	return set
}
