package population

import (
	"math"
	"math/bits"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
)

// Cohort is the patients of one model's current round. It is not safe for concurrent use.
type Cohort struct {
	model      *Model
	enrollment *Enrollment
	// members holds positions: the fixed hot patients and the window.
	members *roaring.Bitmap
	// The window is the eligible patients from cursor tail up to cursor head, in a cyclic
	// permutation of the patients that are not hot.
	permutation draw.Permutation
	tail, head  int
	churnCount  int
	roundIndex  int
	// listCapacities is each client's previous list length.
	listCapacities []int
	// hasClients is indexed by hospital. It is nil if every hospital has one of the model's clients.
	hasClients []bool
	// clientCounts has, by hospital, the number of clients whose lists are built.
	clientCounts []int
}

// NewCohort returns the cohort of a model's first round. It is smaller than cohort_size only if the
// model's hospitals have too few patients.
func NewCohort(model *Model, enrollment *Enrollment) *Cohort {
	hotCount := model.workload.HotPatientCount
	otherCount := model.workload.PatientCount - hotCount
	cohort := &Cohort{
		model:          model,
		enrollment:     enrollment,
		members:        roaring.New(),
		permutation:    draw.NewPermutation(model.getSeed("cohort window"), otherCount),
		listCapacities: make([]int, len(model.Clients)),
		clientCounts:   make([]int, model.workload.HospitalCount),
	}
	for hospital := range uint16(model.workload.HospitalCount) {
		if model.ClientCount < model.workload.HospitalCount {
			cohort.hasClients = append(cohort.hasClients, model.GetHospitalClientCount(hospital) > 0)
		}
		if enrollment.isHospitalIncluded == nil || enrollment.isHospitalIncluded[hospital] {
			cohort.clientCounts[hospital] = model.GetHospitalClientCount(hospital)
		}
	}
	hotPermutation := draw.NewPermutation(model.getSeed("cohort hot patients"), hotCount)
	windowSize := model.CohortSize
	for cursor, neededCount := 0, min(hotCount*4/5, model.CohortSize/2); cursor < hotCount && neededCount > 0; cursor++ {
		if patientIndex := hotPermutation.GetElement(cursor); len(cohort.selectEligible([]int{patientIndex})) > 0 {
			if enrollment.isIncluded(patientIndex) {
				cohort.members.Add(enrollment.Positions[patientIndex])
			}
			neededCount--
			windowSize--
		}
	}
	window, windowSize := cohort.collectWindow(&cohort.head, windowSize)
	cohort.members.Or(window)
	cohort.churnCount = int(math.Round(model.CohortChurn * float64(windowSize)))
	return cohort
}

// collectWindow moves cursor past count eligible patients, or once around if there are fewer, and
// returns the positions of the included ones, and the number of all.
func (cohort *Cohort) collectWindow(cursor *int, count int) (included *roaring.Bitmap, eligibleCount int) {
	const batchLength = 1024
	hotCount := cohort.model.workload.HotPatientCount
	otherCount := cohort.model.workload.PatientCount - hotCount
	builder := cohort.enrollment.newSetBuilder(int(float64(count) * cohort.enrollment.includedFraction))
	var patientIndexes [batchLength]int
	var positions [batchLength]uint32
	for end := *cursor + otherCount; eligibleCount < count && *cursor < end; {
		first := *cursor % otherCount
		batch := patientIndexes[:min(batchLength, count-eligibleCount, end-*cursor, otherCount-first)]
		cohort.permutation.FillElements(batch, first)
		*cursor += len(batch)
		for offset := range batch {
			batch[offset] += hotCount
		}
		batch = cohort.selectEligible(batch)
		eligibleCount += len(batch)
		batch = slices.DeleteFunc(batch, func(patientIndex int) bool { return !cohort.enrollment.isIncluded(patientIndex) })
		// With the lookups in their own loop, their cache misses overlap.
		for offset, patientIndex := range batch {
			positions[offset] = cohort.enrollment.Positions[patientIndex]
		}
		for _, position := range positions[:len(batch)] {
			builder.addPosition(position)
		}
	}
	return builder.buildSet(), eligibleCount
}

// selectEligible removes the patients whom none of the model's hospitals has. A study of 12 hospitals among 600 keeps
// one in 40, so each column is read in its own loop, whose cache misses overlap.
func (cohort *Cohort) selectEligible(patientIndexes []int) []int {
	if cohort.hasClients == nil {
		return patientIndexes
	}
	enrollment, eligible := cohort.enrollment, patientIndexes[:0]
	var candidates [64]struct {
		position, begin, end uint32
		firstHospital        uint16
	}
	for batch := range slices.Chunk(patientIndexes, len(candidates)) {
		for offset, patientIndex := range batch {
			candidates[offset].position = enrollment.Positions[patientIndex]
		}
		for offset := range batch {
			candidate := &candidates[offset]
			candidate.begin, candidate.end = enrollment.hospitalOffsets[candidate.position], enrollment.hospitalOffsets[candidate.position+1]
		}
		for offset := range batch {
			candidates[offset].firstHospital = enrollment.hospitals[candidates[offset].begin]
		}
		for offset, patientIndex := range batch {
			candidate := &candidates[offset]
			if cohort.hasClients[candidate.firstHospital] ||
				slices.ContainsFunc(enrollment.hospitals[candidate.begin+1:candidate.end], func(hospital uint16) bool { return cohort.hasClients[hospital] }) {
				eligible = append(eligible, patientIndex)
			}
		}
	}
	return eligible
}

// AdvanceRound moves the window to the next round.
func (cohort *Cohort) AdvanceRound() {
	cohort.roundIndex++
	leaving, _ := cohort.collectWindow(&cohort.tail, cohort.churnCount)
	entering, _ := cohort.collectWindow(&cohort.head, cohort.churnCount)
	cohort.members.AndNot(leaving)
	cohort.members.Or(entering)
}

// ListNamedPatients returns the ascending ledger indexes that each client names, by client number.
func (cohort *Cohort) ListNamedPatients() [][]patient.Index {
	model, enrollment := cohort.model, cohort.enrollment
	lists := make([][]patient.Index, len(model.Clients))
	for number, length := range cohort.listCapacities {
		lists[number] = make([]patient.Index, 0, length+length/8+8)
	}
	samplingSeed := model.getSeed("sampling").Derive(cohort.roundIndex)
	clientSeed := draw.NewValue(model.workload.Seed, "patient client")
	type member struct{ position, patientIndex, begin, end uint32 }
	type naming struct {
		number      uint32
		ledgerIndex patient.Index
	}
	var (
		members []member
		namings []naming
		shard   uint32
	)
	for positions := range patient.IterateBatches(cohort.members) {
		// The first and last loops have no unpredictable branch, so their cache misses overlap.
		members, namings = members[:0], namings[:0]
		for _, position := range positions {
			members = append(
				members,
				member{
					position,
					enrollment.PatientIndexes[position],
					enrollment.hospitalOffsets[position],
					enrollment.hospitalOffsets[position+1],
				},
			)
		}
		for _, member := range members {
			if model.SamplingRate < 1 && samplingSeed.Derive(int(member.patientIndex)).ToFraction() >= model.SamplingRate {
				continue
			}
			for member.position >= enrollment.ShardOffsets[shard+1] {
				shard++
			}
			ledgerIndex := patient.MakeIndex(shard, enrollment.FirstSlots[shard]+member.position-enrollment.ShardOffsets[shard])
			clientDraw := clientSeed.Derive(int(member.patientIndex))
			for _, hospital := range enrollment.hospitals[member.begin:member.end] {
				if clientCount := cohort.clientCounts[hospital]; clientCount > 0 {
					namings = append(namings, naming{uint32(model.ClientOffsets[hospital] + clientDraw.ToIndex(clientCount)), ledgerIndex})
				}
				clientDraw = draw.Value(bits.RotateLeft64(uint64(clientDraw), 11))
			}
		}
		for _, named := range namings {
			lists[named.number] = append(lists[named.number], named.ledgerIndex)
		}
	}
	for number, list := range lists {
		cohort.listCapacities[number] = len(list)
	}
	return lists
}
