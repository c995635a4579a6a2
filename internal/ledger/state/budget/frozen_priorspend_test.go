package budget

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

func makeDeclaration(hospital string, policy *pomonav1.Policy, number int, units uint64) *statev1.ShardCommand {
	command := makeEnroll(hospital, policy, []int{number}, []uint64{units})
	command.GetEnroll().MergesPriorSpend = true
	return command
}

func TestLaterEnrollmentsCountPriorSpend(t *testing.T) {
	// unattributed is an enrollment by north without merges_prior_spend.
	const unattributed = "unattributed"
	type step struct {
		hospital             string
		units, expectedUnits uint64
	}
	for name, steps := range map[string][]step{
		"first stated later":    {{"north", 0, 0}, {"south", 30, 30}, {"north", 0, 30}},
		"corrected":             {{"north", 10, 10}, {"north", 30, 30}, {"north", 20, 30}, {"south", 30, 60}},
		"equal":                 {{"north", 10, 10}, {"south", 10, 20}, {"", 10, 30}, {"north", 10, 30}},
		"shared, equal":         {{"north", 10, 10}, {"south", 10, 10}, {"", 10, 10}},
		"shared, differing":     {{"north", 10, 10}, {"south", 10, 10}, {"west", 5, 15}, {"south", 10, 15}, {"", 5, 15}},
		"shared, unattributed":  {{unattributed, 30, 30}, {"south", 30, 30}, {"west", 5, 35}, {"north", 30, 35}},
		"differing":             {{"north", 30, 30}, {"south", 10, 40}, {"south", 30, 60}},
		"beyond the allowance":  {{"north", 70, 70}, {"south", 60, 100}},
		"unattributed":          {{unattributed, 30, 30}, {"south", 10, 40}, {"north", 30, 40}},
		"attributed later":      {{unattributed, 30, 30}, {unattributed, 50, 30}, {"north", 30, 30}, {"north", 35, 35}},
		"equal to unattributed": {{unattributed, 30, 30}, {"south", 30, 60}, {"north", 30, 60}},
		"all import again":      {{unattributed, 30, 30}, {"south", 0, 30}, {"north", 30, 30}, {"south", 30, 60}},
		"raised by another":     {{unattributed, 30, 30}, {"south", 0, 30}, {"south", 30, 30}, {"south", 35, 65}, {"north", 30, 65}},
	} {
		shard := newTestShard(t, 0)
		for position, step := range steps {
			command := makeDeclaration(step.hospital, testPolicy, 0, step.units)
			command.GetEnroll().SharesPriorSpend = strings.HasPrefix(name, "shared")
			if step.hospital == unattributed {
				command.GetEnroll().Hospital, command.GetEnroll().MergesPriorSpend = "north", false
			}
			for range 2 {
				shard.mustApply(command)
				shard.restart()
				if units := shard.priorSpendUnits[0]; units != step.expectedUnits || shard.remainingUnits[0] != 100-units {
					t.Errorf("%s, step %d: prior spend is %d with %d remaining, expected %d of 100",
						name, position, units, shard.remainingUnits[0], step.expectedUnits)
				}
			}
		}
	}
}

func TestPriorSpendAtAnotherOrder(t *testing.T) {
	low := &pomonav1.Policy{Id: 2, Order: 2, CapacityUnits: 1000}
	own := &pomonav1.Policy{Id: 3, Order: 8, CapacityUnits: 100}
	high := &pomonav1.Policy{Id: 4, Order: 32, CapacityUnits: accounting.MaxCapacityUnits}
	shard := newTestShard(t, 0)
	shard.mustApply(makeDeclaration("north", own, 0, 0))
	shard.mustApply(makeDeclaration("south", high, 0, 10))
	shard.expectRemaining(90)

	unbounded := makeDeclaration("west", low, 0, 5)
	unbounded.GetEnroll().RequestId = 7
	for range 2 {
		response := shard.mustApply(unbounded).Enrollment
		expected := &pomonav1.EnrollPatientsResponse{
			PatientIndexes:    response.PatientIndexes,
			ConflictPositions: []uint32{0}, UnboundedPositions: []uint32{0}, RaisedPriorSpendCount: 1,
		}
		if !proto.Equal(response, expected) || !shard.queryBalance("", 0).Balance.PriorSpendUnbounded {
			t.Errorf("response is %v, expected %v and an unbounded balance", response, expected)
		}
		shard.restart()
	}
	shard.mustApply(makeDeclaration("south", own, 0, 10))
	shard.expectRemaining(0)
	shard.mustApply(makeDeclaration("west", own, 0, 20))
	shard.expectRemaining(70)

	// The sum does not wrap around.
	shard.mustApply(makeDeclaration("north", high, 0, accounting.MaxCapacityUnits))
	shard.mustApply(makeDeclaration("south", high, 0, accounting.MaxCapacityUnits))
	shard.expectRemaining(0)
}

// The replica never restarts, so equal stores also show that the stored bytes do not depend on checkpoints.
func TestPriorSpendWithHoldsMatchesItsDefinition(t *testing.T) {
	const patientCount, capacityUnits = 4, 100
	type heldCost struct {
		sequence, units uint64
		slots           []uint32
	}
	hospitals, refundToExcessCount := []string{"north", "south", "west"}, 0
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		shard, replica := newTestShard(t, patientCount), newTestShard(t, patientCount)
		// usedUnits are committed or held.
		var declaredUnits [patientCount][3]uint64
		var priorUnits, usedUnits [patientCount]uint64
		var holds []heldCost
		var settledCount uint64
		for sequence := range uint64(40) {
			var command *statev1.ShardCommand
			switch choice := random.IntN(3); {
			case choice == 0:
				number, source := random.IntN(patientCount), random.Uint64N(3)
				units := 1 + 3*random.Uint64N(15)
				priorUnits[number] += max(units, declaredUnits[number][source]) - declaredUnits[number][source]
				declaredUnits[number][source] = max(units, declaredUnits[number][source])
				command = makeDeclaration(hospitals[source], testPolicy, number, units)
			case choice == 1 && len(holds) > 0:
				chargedUnits := 1 + random.Uint64N(holds[0].units)
				for _, slot := range holds[0].slots {
					if priorUnits[slot]+usedUnits[slot] > capacityUnits {
						refundToExcessCount++
					}
					usedUnits[slot] -= holds[0].units - chargedUnits
				}
				command = makeSettle(settledCount, 0, makeCharge(holds[0].sequence, chargedUnits, nil))
				holds, settledCount = slices.Delete(holds, 0, 1), settledCount+1
			default:
				held := heldCost{sequence: sequence, units: 1 + random.Uint64N(40)}
				for slot := range uint32(patientCount) {
					if priorUnits[slot]+usedUnits[slot]+held.units <= capacityUnits {
						usedUnits[slot], held.slots = usedUnits[slot]+held.units, append(held.slots, slot)
					}
				}
				holds, command = append(holds, held), makeReserve(sequence, held.units, makeSet(0, 1, 2, 3))
			}
			shard.mustApply(command)
			replica.mustApply(command)
			shard.restart()
			for number := range patientCount {
				totalUnits, balance := priorUnits[number]+usedUnits[number], shard.queryBalance("", number).Balance
				chargedUnits := min(totalUnits, capacityUnits)
				if balance.RemainingUnits != capacityUnits-chargedUnits || balance.ExcessPriorSpendUnits != totalUnits-chargedUnits {
					t.Fatalf("seed %d, step %d: balance is %v, expected a total spend of %d", seed, sequence, balance, totalUnits)
				}
			}
		}
		if replica.Flush(); !reflect.DeepEqual(replica.store, shard.store) {
			t.Errorf("seed %d: the replicas' stores differ", seed)
		}
	}
	if refundToExcessCount < 50 {
		t.Errorf("%d refunds went to a patient with an excess, expected at least 50", refundToExcessCount)
	}
}

func TestReplayedDeclarationsAreAddedUnlessShared(t *testing.T) {
	shard, command := newTestShard(t, 0), makeDeclaration("north", testPolicy, 0, 10)
	shard.mustApply(command)
	digest := patient.Digest(command.GetEnroll().TokenDigests)
	shard.replayDeclarations([]Declaration{
		{Digest: digest, Hospital: "north", Units: 10, Order: testPolicy.Order},
		{Digest: digest, Hospital: "south", Units: 10, Order: testPolicy.Order, IsShared: true},
		{Digest: digest, Hospital: "west", Units: 10, Order: testPolicy.Order},
	})
	shard.expectRemaining(80)
}
