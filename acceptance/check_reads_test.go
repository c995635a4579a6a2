package main

import (
	"slices"
	"testing"
	"time"
)

// newReservedRead shows reservedUnits of patient 0 as reserved, and is not provisional.
func newReservedRead(startSecond int, directUnits, reservedUnits uint64) BudgetRead {
	read := markProvisional(newBudgetRead(startSecond, 0, 0, directUnits), reservedUnits)
	read.Provisional = false
	return read
}

// setReadsDuringCommit makes a read with the transaction's charge precede later, both during the commit's call.
func setReadsDuringCommit(record *Record, later BudgetRead) {
	earlier := newBudgetRead(4, 0, 0, transactionUnits)
	earlier.End, later.Start = earlier.Start+time.Millisecond, earlier.Start+2*time.Millisecond
	record.BudgetReads = []BudgetRead{later, earlier}
}

var readDefects = []recordDefect{
	{"read-order", "follows a read", func(r *Record) { setReadsDuringCommit(r, newReservedRead(4, 0, transactionUnits)) }},
	{"read-order", "follows a read", func(r *Record) {
		setReadsDuringCommit(r, markProvisional(newBudgetRead(4, 0, 0, 0), transactionUnits-1))
	}},
	{"reserved", "not provisional", func(r *Record) { r.BudgetReads[0] = newReservedRead(1, 0, transactionUnits) }},
	{"reserved", "not provisional", func(r *Record) { r.BudgetReads[0] = newReservedRead(3, 0, 2*transactionUnits) }},
	{"reserved", "not provisional", func(r *Record) { r.BudgetReads[0] = newReservedRead(6, transactionUnits, transactionUnits) }},
}

func TestUndecidedAndProvisionalHoldsAreNoViolation(t *testing.T) {
	const reservedRoundUnits = unitsPerRenyi / 4
	record := newValidRecord()
	setReadsDuringCommit(record, markProvisional(newBudgetRead(4, 0, 0, 0), transactionUnits))
	record.BudgetReads = append(record.BudgetReads, newReservedRead(3, 0, transactionUnits+reservedRoundUnits))
	checkReadOrder(analyzeRecord(record), t.Errorf)
	checkReservedUnits(analyzeRecord(record), t.Errorf)
}

func TestManyHoldsBoundTheReservedUnits(t *testing.T) {
	costs := slices.Repeat([]float64{2}, maxExactHoldCount+1)
	maxUnits, roundSums := float64(2*len(costs)+5), []float64{0, 5}
	if !isPossibleReservation(maxUnits, costs, roundSums) || isPossibleReservation(maxUnits+1, costs, roundSums) {
		t.Errorf("expected exactly the units up to %v to be possible", maxUnits)
	}
}
