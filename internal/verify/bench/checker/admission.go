package checker

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

// A patient is eligible if the allowance, less the charges so far and less the other reservations in
// effect, covers the cost. An admitted patient was eligible by definition, so only denials need judging.

type shardFault struct {
	history.Fault
	shard int
}

// isEligible reports whether a denied patient could afford costUnits. The hold own, which may be nil,
// does not count.
func (accounts *accounts) isEligible(position uint32, costUnits uint64, own *attemptHold) bool {
	remainingUnits, neededUnits := accounts.getRemainingUnits(position), costUnits+accounts.heldUnits[position%blockLength]
	if remainingUnits < costUnits {
		return false
	}
	if own != nil && remainingUnits < neededUnits && neededUnits <= remainingUnits+own.units {
		neededUnits -= own.getHeldUnits(position, accounts.getClass(position))
	}
	return remainingUnits >= neededUnits
}

// countPatients counts the hot and the other patients of set, without those of a shard whose fault
// window overlaps the interval from begin to end.
func (accounts *accounts) countPatients(set *roaring.Bitmap, begin, end time.Duration) (hotCount, otherCount uint64) {
	for _, fault := range accounts.shardFaults {
		if fault.IsWindowOpenDuring(begin, end) {
			offsets := accounts.history.Directory.ShardOffsets[fault.shard:]
			set = set.Clone()
			set.RemoveRange(uint64(offsets[0]), uint64(offsets[1]))
		}
	}
	hotCount = set.AndCardinality(accounts.hotPositions)
	return hotCount, set.GetCardinality() - hotCount
}

func (accounts *accounts) countAdmitted(set *roaring.Bitmap, begin, end time.Duration) {
	hotCount, otherCount := accounts.countPatients(set, begin, end)
	accounts.result.HotAdmission.addCount(AdmissionCount{Eligible: hotCount, Admitted: hotCount})
	accounts.result.OtherAdmission.addCount(AdmissionCount{Eligible: otherCount, Admitted: otherCount})
}

func (accounts *accounts) countEligibleDenials(positions []uint32, begin, end time.Duration) {
	hotCount, otherCount := accounts.countPatients(roaring.BitmapOf(positions...), begin, end)
	accounts.result.HotAdmission.Eligible += hotCount
	accounts.result.OtherAdmission.Eligible += otherCount
}

// countRoundAdmission judges one round at admissionTime. attempt is nil if no client was admitted;
// such a round counts as late, not as a denial of each patient.
func (accounts *accounts) countRoundAdmission(
	model *population.Model, roundIndex int, attempt *history.Attempt, admissionTime time.Duration,
) {
	var own *attemptHold
	if attempt != nil {
		own = accounts.getHold(attempt)
	}
	costUnits := computeReservedUnits(model.GetMaxRho())
	denied := accounts.listPositions(accounts.selectPatients(accounts.history.Models[model.Index].Rounds[roundIndex].Denied))
	deniedEligible := slices.DeleteFunc(denied, func(position uint32) bool { return !accounts.isEligible(position, costUnits, own) })
	hasEligiblePatient := len(deniedEligible) > 0
	if attempt != nil {
		start := model.GetScheduledStart(roundIndex)
		accounts.countEligibleDenials(deniedEligible, start, admissionTime)
		for _, admitted := range []*roaring.Bitmap{own.contributed, roaring.AndNot(accounts.selectPatients(attempt.Unused), own.contributed)} {
			accounts.countAdmitted(admitted, start, admissionTime)
			hasEligiblePatient = hasEligiblePatient || !admitted.IsEmpty()
		}
	}
	accounts.result.HasEligiblePatient[model.Index][roundIndex] = hasEligiblePatient
}

func (accounts *accounts) countTransactionAdmission(transaction *history.Transaction, costUnits uint64) {
	deniedEligible := slices.DeleteFunc(slices.Clone(transaction.Named), func(position uint32) bool {
		return slices.Contains(transaction.Admitted, position) || !accounts.isEligible(position, costUnits, nil)
	})
	accounts.countEligibleDenials(deniedEligible, transaction.ScheduledTime, transaction.ReserveTime)
	accounts.countAdmitted(roaring.BitmapOf(transaction.Admitted...), transaction.ScheduledTime, transaction.ReserveTime)
}
