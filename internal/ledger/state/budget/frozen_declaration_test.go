package budget

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

var policiesByOrder = map[uint32]*pomonav1.Policy{
	4:  {Id: 2, Order: 4, CapacityUnits: 100},
	8:  {Id: 3, Order: 8, CapacityUnits: 100},
	16: {Id: 4, Order: 16, CapacityUnits: 100},
}

// testValue is a declaration for patient 0, whose order is 8. Zero units only enroll the patient.
type testValue struct {
	hospital string
	units    uint64
	order    uint32
	isShared bool
}

func (value testValue) makeCommand() *statev1.ShardCommand {
	command := makeDeclaration(value.hospital, policiesByOrder[value.order], 0, value.units)
	command.GetEnroll().SharesPriorSpend = value.isShared
	return command
}

// newUpgradedShard has patient 0, whom sources enrolled at version 1, with the values of version 2 in earlier.
func newUpgradedShard(t *testing.T, unattributedUnits uint64, sources []string, earlier ...testValue) *testShard {
	shard := newTestShard(t, 0)
	for _, name := range append(slices.Clone(sources), "") {
		shard.mustApply(makeEnroll(name, policiesByOrder[8], []int{0}, []uint64{unattributedUnits}))
	}
	for _, value := range earlier {
		shard.mustApply(value.makeCommand())
	}
	versioned.WriteVersion(shard.store, clusterversion.Third)
	return shard
}

// applyShuffled applies each of values twice, in a random order with restarts, and returns the total prior spend.
func (shard *testShard) applyShuffled(random *rand.Rand, values []testValue) uint64 {
	for _, position := range random.Perm(2 * len(values)) {
		if shard.mustApply(values[position/2].makeCommand()); random.IntN(3) == 0 {
			shard.restart()
		}
	}
	balance := shard.queryBalance("", 0).Balance
	if balance.PriorSpendUnbounded && balance.RemainingUnits == 0 {
		return math.MaxUint64
	}
	return 100 - balance.RemainingUnits + balance.ExcessPriorSpendUnits
}

func TestDeclarationsGiveTheDocumentedTotalInAnyOrder(t *testing.T) {
	north, both := []string{"north"}, []string{"north", "south"}
	for name, testCase := range map[string]struct {
		unattributedUnits uint64
		sources           []string
		earlier, values   []testValue
		expectedUnits     uint64
	}{
		"highest stands":       {0, nil, nil, []testValue{{"north", 10, 8, false}, {"north", 30, 16, false}}, 30},
		"equal values add":     {0, nil, nil, []testValue{{"north", 60, 8, false}, {"south", 60, 8, false}, {"", 60, 8, false}}, 180},
		"lower order":          {0, nil, nil, []testValue{{"north", 1, 8, false}, {"north", 20, 4, false}}, math.MaxUint64},
		"lower order restated": {0, nil, nil, []testValue{{"north", 20, 8, false}, {"north", 20, 4, false}}, 20},
		"restated by another":  {0, nil, nil, []testValue{{"south", 20, 8, true}, {"north", 20, 4, true}}, math.MaxUint64},
		"shared total raised": {0, nil, nil,
			[]testValue{{"north", 10, 8, true}, {"south", 10, 8, true}, {"north", 20, 8, true}, {"south", 20, 8, true}}, 20},
		"shared and unshared": {0, nil, nil,
			[]testValue{{"north", 10, 8, false}, {"south", 10, 8, true}, {"west", 10, 8, false}, {"west", 10, 8, true}, {"", 5, 8, true}}, 25},
		"shared at version 2": {0, nil, []testValue{{"north", 10, 8, true}, {"south", 10, 8, true}},
			[]testValue{{"north", 20, 8, true}, {"south", 20, 8, true}}, 20},
		"unbounded at version 2": {0, nil, []testValue{{"north", 10, 4, false}}, []testValue{{"north", 10, 4, false}, {"north", 15, 8, false}}, 15},
		"only source raises":     {30, north, nil, []testValue{{"north", 35, 8, false}, {"south", 0, 8, false}}, 35},
		"only source lowers":     {30, north, nil, []testValue{{"north", 5, 8, false}}, 35},
		"lower and higher":       {30, north, nil, []testValue{{"north", 5, 8, false}, {"north", 35, 8, false}}, 65},
		"lower and equal":        {30, north, nil, []testValue{{"north", 5, 8, false}, {"north", 30, 8, false}}, 30},
		"raised at version 2":    {30, north, []testValue{{"north", 35, 8, false}}, []testValue{{"north", 35, 8, false}}, 65},
		"repeated at version 3":  {30, north, []testValue{{"north", 35, 8, false}}, []testValue{{"north", 30, 8, false}}, 35},
		"enrolled at version 2":  {30, nil, []testValue{{"north", 20, 8, false}}, []testValue{{"north", 20, 8, false}}, 50},
		"operator raises":        {30, nil, nil, []testValue{{"", 35, 8, false}, {"north", 5, 8, false}}, 40},
		"repeated and raised":    {30, both, nil, []testValue{{"north", 30, 8, false}, {"north", 35, 8, false}}, 35},
		"one of two raises":      {30, both, nil, []testValue{{"north", 35, 8, false}}, 65},
		"both sources raise":     {30, both, nil, []testValue{{"north", 35, 8, false}, {"south", 40, 8, false}}, 75},
		"both sources repeat":    {30, both, nil, []testValue{{"north", 30, 8, false}, {"south", 30, 8, false}}, 60},
		"operator is the source": {30, north, nil, []testValue{{"north", 35, 8, false}, {"", 30, 8, false}}, 65},
		"equal, from no source":  {30, north, nil, []testValue{{"south", 0, 8, false}, {"south", 30, 8, false}}, 60},
		"shared, from no source": {30, north, nil, []testValue{{"south", 30, 8, true}}, 30},
	} {
		for seed := range uint64(30) {
			shard := newUpgradedShard(t, testCase.unattributedUnits, testCase.sources, testCase.earlier...)
			if units := shard.applyShuffled(rand.New(rand.NewPCG(seed, 0)), testCase.values); units != testCase.expectedUnits {
				t.Errorf("%s, seed %d: prior spend is %d, expected %d", name, seed, units, testCase.expectedUnits)
				break
			}
		}
	}
}

func TestRandomDeclarationsCommute(t *testing.T) {
	hospitals := []string{"north", "south", "west", ""}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		unattributedUnits, sources := 10*random.Uint64N(3), hospitals[:random.IntN(3)]
		values := make([]testValue, 1+random.IntN(5))
		for position := range values {
			order := []uint32{4, 8, 8, 8, 8, 16}[random.IntN(6)]
			values[position] = testValue{hospitals[random.IntN(4)], 10 * random.Uint64N(4), order, random.IntN(2) == 0}
		}
		expectedUnits := newUpgradedShard(t, unattributedUnits, sources).applyShuffled(random, values)
		for range 3 {
			if units := newUpgradedShard(t, unattributedUnits, sources).applyShuffled(random, values); units != expectedUnits {
				t.Fatalf("seed %d: %+v after %d units from %q give both %d and %d", seed, values, unattributedUnits, sources, units, expectedUnits)
			}
		}
	}
}

func TestConversionKeepsTheTotalOfSecondVersion(t *testing.T) {
	hospitals := []string{"north", "south", "west", ""}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		unattributedUnits, sources := 10*random.Uint64N(3), hospitals[:random.IntN(3)]
		earlier := make([]testValue, random.IntN(5))
		for position := range earlier {
			earlier[position] = testValue{hospitals[random.IntN(4)], 10 * random.Uint64N(4), 8, random.IntN(4) == 0}
		}
		shard := newUpgradedShard(t, unattributedUnits, sources, earlier...)
		expectedUnits := shard.applyShuffled(random, nil)
		// Only a command with a value converts every record, so a new hospital declares one unit.
		if units := shard.applyShuffled(random, []testValue{{"east", 1, 8, false}}); units != expectedUnits+1 {
			t.Fatalf("seed %d: %+v after %d units from %q give %d, expected %d", seed, earlier, unattributedUnits, sources, units, expectedUnits+1)
		}
	}
}

func TestSharedTotalNeedsNoRecord(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil)
	values := []testValue{{"north", 10, 8, true}, {"south", 10, 8, true}, {"west", 10, 8, false}}
	if units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), values); units != 10 || !shard.itemized.IsEmpty() {
		t.Errorf("prior spend is %d with the itemized patients %v, expected 10 and none", units, shard.itemized)
	}
}

func TestSharedValuesOfMergedTokensCountOnceForEachToken(t *testing.T) {
	makeValues := func(units uint64, duplicateCount uint32, hospitals ...string) (values []*statev1.PriorSpendValue) {
		for _, name := range hospitals {
			values = append(values, &statev1.PriorSpendValue{Hospital: name, Units: units, Shared: true, DuplicateCount: duplicateCount})
		}
		return values
	}
	for laterUnits, expectedUnits := range map[uint64]uint64{0: 6, 3: 6, 6: 6, 9: 9} {
		kept := append(makeValues(3, 0, "north", "south"), makeValues(laterUnits, 1, "north", "south", "west")...)
		tokens := []*statev1.TokenPriorSpend{{Values: kept}, {Values: makeValues(3, 0, "north", "west")}}
		if units := sumPersonPriorSpend(tokens, 0).units; units != expectedUnits {
			t.Errorf("prior spend is %d after a shared total of %d, expected %d", units, laterUnits, expectedUnits)
		}
	}
}

func TestConflictsSurviveRetriesAndRepeats(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil)
	for _, step := range []struct {
		hospital   string
		requestID  uint64
		isConflict bool
	}{
		{"north", 1, true}, {"north", 1, true}, {"north", 2, false},
		// The patient is overspent from here on.
		{"south", 3, true}, {"south", 4, true}, {"north", 5, true},
	} {
		command := testValue{step.hospital, 60, 8, false}.makeCommand()
		command.GetEnroll().RequestId = step.requestID
		if response := shard.mustApply(command).Enrollment; (len(response.ConflictPositions) == 1) != step.isConflict {
			t.Errorf("step %+v: response is %v", step, response)
		}
		shard.restart()
	}
	for requestID := range uint64(maxRecentEnrollmentCount) {
		command := makeEnroll("north", testPolicy, []int{1 + int(requestID)}, nil)
		command.GetEnroll().RequestId = 10 + requestID
		shard.mustApply(command)
	}
	if _, found := shard.store.Get(makeRaisedPositionsKey(1)); found {
		t.Error("the positions of a forgotten request are still stored")
	}
}

func TestEachActorOfAnEarlyWithdrawalHasAnAccessRecord(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil)
	for position, actor := range []string{"north", "south", "south", "north"} {
		withdrawal := &statev1.WithdrawPatients{
			TokenDigests: makeDigests([]int{1}), Caller: &statev1.Caller{Actor: actor, TimeUnixNs: int64(position)},
		}
		shard.mustApply(&statev1.ShardCommand{Operation: &statev1.ShardCommand_WithdrawPatients{WithdrawPatients: withdrawal}})
	}
	index := shard.mustApply(makeEnroll("west", testPolicy, []int{1}, nil)).Enrollment.PatientIndexes[0]
	var actors []string
	for _, record := range shard.listAccessRecords(&statev1.ListAccessRecords{PatientIndex: &index}).AccessRecords.Records {
		actors = append(actors, record.Actor)
	}
	if !slices.Equal(actors, []string{"north", "south"}) {
		t.Errorf("actors are %q, expected north and south", actors)
	}
}

func TestLastDeclarationIsAConflictAsDocumented(t *testing.T) {
	for name, testCase := range map[string]struct {
		unattributedUnits       uint64
		values                  []testValue
		isConflict, isUnbounded bool
	}{
		"raised":                {0, []testValue{{"north", 10, 8, false}, {"north", 20, 8, false}}, true, false},
		"shared and equal":      {0, []testValue{{"north", 10, 8, false}, {"north", 20, 8, false}, {"south", 20, 8, true}}, false, false},
		"lower order":           {0, []testValue{{"north", 10, 4, false}}, true, true},
		"another's lower order": {0, []testValue{{"north", 10, 4, false}, {"south", 10, 8, false}}, true, false},
		"total lowered":         {30, []testValue{{"north", 5, 8, false}, {"north", 30, 8, false}}, true, false},
		"first value repeated":  {30, []testValue{{"north", 30, 8, false}}, false, false},
		"repeated after raise":  {30, []testValue{{"north", 35, 8, false}, {"north", 30, 8, false}}, true, false},
	} {
		shard, lastPosition := newUpgradedShard(t, testCase.unattributedUnits, []string{"north"}), len(testCase.values)-1
		for _, value := range testCase.values[:lastPosition] {
			shard.mustApply(value.makeCommand())
		}
		command := testCase.values[lastPosition].makeCommand()
		command.GetEnroll().RequestId = 1
		for retryCount := range 2 {
			response := shard.mustApply(command).Enrollment
			if (len(response.ConflictPositions) == 1) != testCase.isConflict || (len(response.UnboundedPositions) == 1) != testCase.isUnbounded {
				t.Errorf("%s, retry %d: response is %v, expected that of %+v", name, retryCount, response, testCase)
			}
		}
	}
}

func TestExcessThatAllHoldsCoverIsNoConflict(t *testing.T) {
	shard := newTestShard(t, 1)
	versioned.WriteVersion(shard.store, clusterversion.Third)
	shard.mustApply(makeReserve(0, 30, makeSet(0)))
	shard.mustApply(makeReserve(1, 30, makeSet(0)))
	shard.mustApply(makeDeclaration("north", testPolicy, 0, 100))
	if response := shard.mustApply(makeDeclaration("north", testPolicy, 0, 100)).Enrollment; len(response.ConflictPositions) > 0 {
		t.Errorf("response to the repetition is %v, expected no conflict", response)
	}
}

func TestConversionKeepsAnUnboundedValueOfSecondVersion(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil, testValue{"north", 10, 4, false})
	if units := shard.applyShuffled(rand.New(rand.NewPCG(1, 0)), []testValue{{"south", 20, 8, false}}); units != math.MaxUint64 {
		t.Errorf("prior spend is %d after another hospital's value, expected it to be unbounded", units)
	}
}

func TestValueKeepsTheDuplicateCountOfItsFirstDeclaration(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil)
	for _, step := range []struct {
		tokenCount, expectedCount uint32
		units                     uint64
	}{{2, 1, 10}, {3, 1, 10}, {3, 2, 20}} {
		shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: step.tokenCount, Finished: true}))
		response := shard.mustApply(testValue{"north", step.units, 8, false}.makeCommand()).Enrollment
		if !slices.Equal(response.DuplicateCounts, []uint32{step.expectedCount}) {
			t.Errorf("step %+v: duplicate_counts is %v", step, response.DuplicateCounts)
		}
	}
}

func TestForwardedDeclarationNeedsAPositiveValueForEachToken(t *testing.T) {
	shard := newUpgradedShard(t, 0, nil)
	for _, units := range [][]uint64{nil, {0}, {1, 1}} {
		if shard.declareForKeptTokens(&statev1.DeclarePriorSpend{TokenDigests: makeDigests([]int{0}), PriorSpendUnits: units}).Error == nil {
			t.Errorf("prior_spend_units %v is accepted for one token", units)
		}
	}
}

func TestSecondVersionReportsOnlyAChangedValueAsAConflict(t *testing.T) {
	shard := newTestShard(t, 1)
	for _, step := range []struct {
		hospital   string
		units      uint64
		isConflict bool
	}{{"north", 20, true}, {"south", 10, true}, {"south", 10, false}, {"north", 15, true}} {
		response := shard.mustApply(makeDeclaration(step.hospital, testPolicy, 0, step.units)).Enrollment
		if (len(response.ConflictPositions) == 1) != step.isConflict {
			t.Errorf("step %+v: response is %v", step, response)
		}
	}
	keptDigest := makeDigests([]int{1})
	shard.mustApply(makeMergeUpdate(0, &statev1.MergeState{TokenCount: 2, KeptDigest: keptDigest}))
	if result := shard.mustApply(makeDeclaration("north", testPolicy, 0, 30)); !slices.Equal(result.KeptDigests, keptDigest) {
		t.Errorf("result for a duplicate is %v, expected its kept digest", result)
	}
}
