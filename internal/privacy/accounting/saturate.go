package accounting

import (
	"math"
	"math/bits"
)

// AddUnits returns the sum of two amounts, or math.MaxUint64 if it overflows.
func AddUnits(first, second uint64) uint64 { return first + min(second, math.MaxUint64-first) }

// MultiplyUnits returns count times units, or math.MaxUint64 if that overflows.
func MultiplyUnits(units, count uint64) uint64 {
	if high, low := bits.Mul64(units, count); high == 0 {
		return low
	}
	return math.MaxUint64
}

// ShareDenominator is the unit of a share that a state machine, which uses no floating point, applies.
const ShareDenominator = 1_000_000_000

// ScaleUnits returns units × shareBillionths / [ShareDenominator], rounded up. A share above 1 counts as 1.
func ScaleUnits(units, shareBillionths uint64) uint64 {
	high, low := bits.Mul64(units, min(shareBillionths, ShareDenominator))
	quotient, remainder := bits.Div64(high, low, ShareDenominator)
	return quotient + min(remainder, 1)
}

// AddUnitLists returns the elementwise [AddUnits] of two lists, as a new list. A missing element is zero.
func AddUnitLists(first, second []uint64) []uint64 {
	sums := make([]uint64, max(len(first), len(second)))
	copy(sums, first)
	for index, units := range second {
		sums[index] = AddUnits(sums[index], units)
	}
	return sums
}

// GetUnits reads a list by policy ID. A policy that is newer than the list has zero.
func GetUnits(unitsByPolicy []uint64, policyID int) uint64 {
	if policyID >= len(unitsByPolicy) {
		return 0
	}
	return unitsByPolicy[policyID]
}

// SubtractUnitLists returns a new list with the length of first. A difference below zero is zero.
func SubtractUnitLists(first, second []uint64) []uint64 {
	difference := make([]uint64, len(first))
	for policyID, units := range first {
		difference[policyID] = units - min(units, GetUnits(second, policyID))
	}
	return difference
}

// MaxUnitLists returns a new list with the higher element for each policy.
func MaxUnitLists(first, second []uint64) []uint64 {
	return AddUnitLists(first, SubtractUnitLists(second, first))
}

// CoversUnits reports whether no element of needed exceeds that of available.
func CoversUnits(available, needed []uint64) bool {
	for policyID, units := range needed {
		if units > GetUnits(available, policyID) {
			return false
		}
	}
	return true
}
