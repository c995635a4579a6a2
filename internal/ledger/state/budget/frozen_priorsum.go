package budget

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

// At version 3, a person's prior spend is a function of the set of values that were declared, so neither their order
// nor a repetition matters. [addPriorValue] maintains a token's set, and [sumPersonPriorSpend] is the function:
//
//   - A hospital's highest value stands, and different hospitals' values are added.
//   - A value describes its token together with the duplicates that the token had at the time. A hospital's values for
//     disjoint sets of tokens are added. So a merge adds both tokens' values, and a later value competes with that sum.
//   - Rényi divergence never decreases with the order, so a value at a lower order than the person's is only a lower
//     bound. The hospital's spend is unbounded until it declares at least as much at the person's order or above.
//   - A shared value that equals another hospital's is not counted.
//   - A value of cluster version 1 has no hospital. [attributePriorValue] assigns it to one.
//   - A total that a restore of version 2 kept is a lower bound of its token's values.

// unknownHospital owns an unattributed value. It is no valid name.
const unknownHospital = "?"

// impliesValue reports whether weaker adds nothing to stronger, if both describe the same tokens.
func impliesValue(stronger, weaker *statev1.PriorSpendValue) bool {
	return stronger.Hospital == weaker.Hospital && stronger.Order >= weaker.Order &&
		(stronger.Units > weaker.Units || stronger.Units == weaker.Units && (weaker.Shared || !stronger.Shared))
}

// addPriorValue returns the union of values and added, without those that another implies. A value among
// unattributedUnits is kept, because it may identify the source of one.
func addPriorValue(
	values []*statev1.PriorSpendValue, added *statev1.PriorSpendValue, unattributedUnits ...uint64,
) []*statev1.PriorSpendValue {
	position, found := slices.BinarySearchFunc(values, added, comparePriorValues)
	if found {
		return values
	}
	union := slices.Insert(slices.Clone(values), position, added)
	return slices.DeleteFunc(slices.Clone(union), func(value *statev1.PriorSpendValue) bool {
		return !slices.Contains(unattributedUnits, value.Units) && slices.ContainsFunc(union, func(other *statev1.PriorSpendValue) bool {
			return other != value && other.DuplicateCount == value.DuplicateCount && impliesValue(other, value)
		})
	})
}

func comparePriorValues(first, second *statev1.PriorSpendValue) int {
	return cmp.Or(
		cmp.Compare(first.Hospital, second.Hospital), cmp.Compare(first.DuplicateCount, second.DuplicateCount),
		cmp.Compare(first.Order, second.Order), cmp.Compare(first.Units, second.Units),
		compareBools(first.Shared, second.Shared))
}

// rangeValue is a value for the tokens from firstPosition to lastPosition of a person. The catalog appends a
// duplicate's tokens to the kept token's, so the tokens of each earlier merge are consecutive.
type rangeValue struct {
	*statev1.PriorSpendValue
	firstPosition, lastPosition int
}

func (value rangeValue) containsRange(other rangeValue) bool {
	return value.firstPosition <= other.firstPosition && other.lastPosition <= value.lastPosition
}

// priorSpendTotal is the result of [sumPersonPriorSpend].
type priorSpendTotal struct {
	// units is a lower bound if unboundedHospitals is not empty.
	units              uint64
	unitsByHospital    map[string]uint64
	unboundedHospitals []string
}

// getUpperBound returns math.MaxUint64 for an unbounded spend.
func (total priorSpendTotal) getUpperBound() uint64 {
	if len(total.unboundedHospitals) > 0 {
		return math.MaxUint64
	}
	return total.units
}

// sumPersonPriorSpend returns the prior spend at order of the person whose tokens are given in the catalog's order.
func sumPersonPriorSpend(tokens []*statev1.TokenPriorSpend, order uint32) priorSpendTotal {
	var declared []rangeValue
	for position, token := range tokens {
		for _, value := range token.Values {
			declared = append(declared, rangeValue{value, position, min(position+int(value.DuplicateCount), len(tokens)-1)})
		}
	}
	valuesByHospital := map[string][]rangeValue{}
	for _, value := range declared {
		valuesByHospital[value.Hospital] = append(valuesByHospital[value.Hospital], value)
	}
	for position, token := range tokens {
		if value := attributePriorValue(token, position, declared); value != nil {
			valuesByHospital[value.Hospital] = append(valuesByHospital[value.Hospital], rangeValue{value, position, position})
		}
	}

	total := priorSpendTotal{unitsByHospital: map[string]uint64{}}
	var selected []rangeValue
	for _, name := range slices.Sorted(maps.Keys(valuesByHospital)) {
		highest := selectHighestValues(valuesByHospital[name], len(tokens), 0)
		if selectHighestValues(valuesByHospital[name], len(tokens), order).units < highest.units {
			total.unboundedHospitals = append(total.unboundedHospitals, name)
		}
		total.unitsByHospital[name], selected = highest.units, append(selected, highest.values...)
	}
	// A shared value defers to those before it: narrower ones, and unshared ones of the same width.
	slices.SortStableFunc(selected, func(first, second rangeValue) int {
		return cmp.Or(cmp.Compare(first.DuplicateCount, second.DuplicateCount), compareBools(first.Shared, second.Shared))
	})
	for position, value := range selected {
		if !value.Shared || !isEqualToAnotherHospital(value, selected[:position]) {
			total.units = accounting.AddUnits(total.units, value.Units)
		}
	}
	if slices.ContainsFunc(tokens, func(token *statev1.TokenPriorSpend) bool { return token.MinTotalUnits > 0 }) {
		total.units = max(total.units, sumMinTotals(tokens))
	}
	return total
}

// sumMinTotals adds, for each token, the higher of its MinTotalUnits and its values from before any merge.
func sumMinTotals(tokens []*statev1.TokenPriorSpend) (units uint64) {
	for _, token := range tokens {
		unmerged := proto.CloneOf(token)
		unmerged.MinTotalUnits = 0
		unmerged.Values = slices.DeleteFunc(unmerged.Values, func(value *statev1.PriorSpendValue) bool { return value.DuplicateCount > 0 })
		units = accounting.AddUnits(units, max(token.MinTotalUnits, sumPersonPriorSpend([]*statev1.TokenPriorSpend{unmerged}, 0).units))
	}
	return units
}

// listPresumedOwners returns the source hospitals of the token's unattributed value, or the operator if it has none.
// Version 1 left no record of the operator's enrollments, so the operator is never excluded for certain.
func listPresumedOwners(token *statev1.TokenPriorSpend) []string {
	if len(token.SourceHospitals) > 1 && token.SourceHospitals[0] == "" {
		return token.SourceHospitals[1:]
	}
	return token.SourceHospitals
}

// attributePriorValue returns what the unattributed value of the token at position adds to declared, or nil. The value
// belongs to a source that has declared the same units. Unless RequiresEqualValue is set, it otherwise belongs to the
// only presumed owner, or is replaced once each of several has declared more.
func attributePriorValue(token *statev1.TokenPriorSpend, position int, declared []rangeValue) *statev1.PriorSpendValue {
	if token.UnattributedUnits == 0 {
		return nil
	}
	attributed := &statev1.PriorSpendValue{Hospital: unknownHospital, Units: token.UnattributedUnits, Order: token.Order}
	hasHigherValue := map[string]bool{}
	for _, value := range declared {
		if !value.containsRange(rangeValue{firstPosition: position, lastPosition: position}) {
			continue
		}
		if value.DuplicateCount == 0 && value.Units > token.UnattributedUnits {
			hasHigherValue[value.Hospital] = true
		}
		if !repeatsUnattributedValue(token, value.PriorSpendValue) {
			continue
		}
		if value.DuplicateCount == 0 && value.Order >= token.Order {
			return nil
		}
		attributed.Hospital, attributed.Shared = value.Hospital, value.Shared
	}
	switch owners := listPresumedOwners(token); {
	case attributed.Hospital != unknownHospital || token.RequiresEqualValue || len(owners) == 0:
	case len(owners) == 1:
		attributed.Hospital = owners[0]
	case !slices.ContainsFunc(owners, func(name string) bool { return !hasHigherValue[name] }):
		return nil
	}
	return attributed
}

// repeatsUnattributedValue reports whether value equals the token's unattributed value, and is from one of its sources.
func repeatsUnattributedValue(token *statev1.TokenPriorSpend, value *statev1.PriorSpendValue) bool {
	return value.Units == token.UnattributedUnits && slices.Contains(token.SourceHospitals, value.Hospital)
}

// valueSelection is one hospital's values for disjoint ranges of tokens.
type valueSelection struct {
	values               []rangeValue
	units, unsharedUnits uint64
}

// selectHighestValues returns the selection with the highest sum among the values at minOrder or above. Of equal sums,
// it prefers the one with more unshared units, and then the one with narrower ranges, so that a repetition changes nothing.
func selectHighestValues(values []rangeValue, tokenCount int, minOrder uint32) valueSelection {
	// best[count] is the result for the first count tokens.
	best := make([]valueSelection, tokenCount+1)
	for position := range tokenCount {
		best[position+1] = best[position]
		for _, value := range values {
			if value.lastPosition != position || value.Order < minOrder {
				continue
			}
			candidate, current := best[value.firstPosition], best[position+1]
			candidate.values = append(slices.Clip(candidate.values), value)
			if candidate.units = accounting.AddUnits(candidate.units, value.Units); !value.Shared {
				candidate.unsharedUnits = accounting.AddUnits(candidate.unsharedUnits, value.Units)
			}
			if cmp.Or(cmp.Compare(candidate.units, current.units), cmp.Compare(candidate.unsharedUnits, current.unsharedUnits),
				cmp.Compare(countRangeDuplicates(current.values), countRangeDuplicates(candidate.values))) > 0 {
				best[position+1] = candidate
			}
		}
	}
	return best[tokenCount]
}

// countRangeDuplicates returns the number of duplicates in the ranges of values.
func countRangeDuplicates(values []rangeValue) (duplicateCount uint32) {
	for _, value := range values {
		duplicateCount += value.DuplicateCount
	}
	return duplicateCount
}

// isEqualToAnotherHospital reports whether value equals one of the others within its range, or a hospital's sum of them.
func isEqualToAnotherHospital(value rangeValue, others []rangeValue) bool {
	unitsByHospital := map[string]uint64{}
	for _, other := range others {
		if !value.containsRange(other) {
			continue
		}
		unitsByHospital[other.Hospital] = accounting.AddUnits(unitsByHospital[other.Hospital], other.Units)
		if other.Units == value.Units || unitsByHospital[other.Hospital] == value.Units {
			return true
		}
	}
	return false
}
