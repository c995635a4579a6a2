package checker

import (
	"github.com/RoaringBitmap/roaring/v2"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// accounts is the checker's own ledger for one block, which is the scope of its checker.
type accounts struct {
	*checker
	*replay
	// The columns are indexed by position modulo blockLength. heldUnits adds the reservations in effect.
	classes               *[blockLength]uint8
	spentUnits, heldUnits *[blockLength]uint64

	positions, hotPositions *roaring.Bitmap
	holds                   map[*history.Attempt]*attemptHold
	// positionBuffer backs the result of listPositions.
	positionBuffer []uint32
}

// classUnits has an amount for each allowance class.
type classUnits [256]uint64

func newAccounts(block *checker, replay *replay) *accounts {
	accounts := &accounts{
		checker:        block,
		replay:         replay,
		classes:        new([blockLength]uint8),
		spentUnits:     new([blockLength]uint64),
		heldUnits:      new([blockLength]uint64),
		positions:      roaring.New(),
		hotPositions:   roaring.New(),
		holds:          map[*history.Attempt]*attemptHold{},
		positionBuffer: make([]uint32, blockLength),
	}
	accounts.positions.AddRange(uint64(block.scope.BeginPosition), uint64(block.scope.EndPosition))
	for position := block.scope.BeginPosition; position < block.scope.EndPosition; position++ {
		patientIndex := int(block.history.Directory.PatientIndexes[position])
		class := replay.patients.GetClass(patientIndex)
		accounts.classes[position%blockLength] = uint8(class)
		accounts.spentUnits[position%blockLength] = replay.patients.GetPriorSpendUnits(patientIndex, class)
		if patientIndex < block.workload.HotPatientCount {
			accounts.hotPositions.Add(position)
		}
	}
	block.result.HasEligiblePatient = make([][]bool, len(block.models))
	for _, model := range block.models {
		block.result.HasEligiblePatient[model.Index] = make([]bool, model.RoundCount)
	}
	return accounts
}

// selectPatients returns a copy of the part of set that is in the block.
func (accounts *accounts) selectPatients(set *roaring.Bitmap) *roaring.Bitmap {
	return roaring.And(accounts.positions, set)
}

// listPositions returns the elements of a subset of the block. The result is valid until the next call.
func (accounts *accounts) listPositions(set *roaring.Bitmap) []uint32 {
	positions := accounts.positionBuffer[:set.GetCardinality()]
	return *set.ToExistingArray(&positions)
}

func (accounts *accounts) getClass(position uint32) int {
	return int(accounts.classes[position%blockLength])
}

func (accounts *accounts) getSpentUnits(position uint32) uint64 {
	return accounts.spentUnits[position%blockLength]
}

func (accounts *accounts) getCapacityUnits(position uint32) uint64 {
	return accounts.capacityUnits[accounts.getClass(position)]
}

func (accounts *accounts) getRemainingUnits(position uint32) uint64 {
	capacityUnits := accounts.getCapacityUnits(position)
	return capacityUnits - min(capacityUnits, accounts.getSpentUnits(position))
}

func (accounts *accounts) addPatientViolation(check CheckID, position uint32, format string, arguments ...any) {
	accounts.addViolation(check, "patient %d: "+format, append([]any{accounts.history.Directory.PatientIndexes[position]}, arguments...)...)
}

// chargePatients adds the outcome's cost to each position's spend. The cost replaces up to holdUnits
// of the position's holds.
func (accounts *accounts) chargePatients(positions []uint32, outcome history.Outcome, holdUnits uint64) {
	var costs classUnits
	copy(costs[:], outcome.CostUnits)
	spentUnits, heldUnits, classes := accounts.spentUnits, accounts.heldUnits, accounts.classes
	for _, position := range positions {
		costUnits := costs[classes[position%blockLength]]
		spentUnits[position%blockLength] += costUnits
		heldUnits[position%blockLength] -= min(costUnits, holdUnits)
	}
}

// getCostUnits returns the outcome's cost for a class, or 0 if it states none.
func getCostUnits(outcome history.Outcome, class int) uint64 {
	if class >= len(outcome.CostUnits) {
		return 0
	}
	return outcome.CostUnits[class]
}

// getCharge returns the first outcome that stated the attempt's charge.
func getCharge(attempt *history.Attempt) history.Outcome {
	if attempt.Decision.IsCharged() {
		return attempt.Decision
	}
	return attempt.Final
}

// checkRead runs when exactly the charges acknowledged before the read began have been applied.
func (accounts *accounts) checkRead(read history.BudgetRead) {
	position := read.Position
	if remainingUnits := accounts.getRemainingUnits(position); read.RemainingUnits > remainingUnits {
		accounts.addPatientViolation(CheckRead, position, "the read at %v shows %d units remaining, expected at most %d",
			read.BeginTime, read.RemainingUnits, remainingUnits)
	}
	if capacityUnits := accounts.getCapacityUnits(position); read.CommittedUnits > capacityUnits {
		accounts.addPatientViolation(CheckAllowance, position, "the read at %v shows %d units committed, above the allowance of %d",
			read.BeginTime, read.CommittedUnits, capacityUnits)
	}
	committedUnits := read.CommittedUnits
	if read.IsProvisional {
		committedUnits += read.ReservedUnits
	}
	if committedUnits < accounts.getSpentUnits(position) {
		accounts.addPatientViolation(
			CheckRelease, position, "the read at %v shows %d units committed, expected at least the %d already acknowledged or released",
			read.BeginTime, committedUnits, accounts.getSpentUnits(position),
		)
	}
}

func (accounts *accounts) checkFinalBalances(reads []history.BudgetRead) {
	uncheckedCount := int(accounts.positions.AndCardinality(accounts.possiblyCharged))
	accounts.addCoverage(RuleExactBalance,
		Coverage{int(accounts.positions.GetCardinality()) - uncheckedCount, uncheckedCount})
	for position := accounts.scope.BeginPosition; position < accounts.scope.EndPosition; position++ {
		spentUnits, capacityUnits := accounts.getSpentUnits(position), accounts.getCapacityUnits(position)
		switch remainingUnits := accounts.finalUnits[position-accounts.finalOffset]; {
		case spentUnits > capacityUnits:
			accounts.addPatientViolation(CheckAllowance, position, "prior spend plus charges is %d units, above the allowance of %d",
				spentUnits, capacityUnits)
		case remainingUnits > capacityUnits-spentUnits:
			accounts.addPatientViolation(CheckAllowance, position, "%d units remain at the end, expected %d: a charge was lost",
				remainingUnits, capacityUnits-spentUnits)
		case remainingUnits < capacityUnits-spentUnits && !accounts.possiblyCharged.Contains(position):
			accounts.addPatientViolation(CheckReservation, position,
				"%d units remain at the end, expected %d: a charge or hold has no cause", remainingUnits, capacityUnits-spentUnits)
		}
	}
	// A shard that once showed more than was ever charged has since undone a commit.
	for _, read := range reads {
		spentUnits := accounts.getSpentUnits(read.Position)
		if read.CommittedUnits > spentUnits && !accounts.possiblyCharged.Contains(read.Position) {
			accounts.addPatientViolation(
				CheckCharge, read.Position, "the read at %v shows %d units committed, but prior spend plus all charges is %d",
				read.BeginTime, read.CommittedUnits, spentUnits,
			)
		}
	}
}
