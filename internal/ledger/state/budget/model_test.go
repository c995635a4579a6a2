package budget

import (
	"math/rand/v2"
	"slices"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
)

const (
	modelSeedCount   = 4
	modelStepCount   = 60
	modelPolicyCount = 3
	// The last block is partial, and large enough for a bitmap container.
	modelPatientCount = blockSlotCount + 20_001
)

type modelPatient struct {
	policyID       int
	remainingUnits uint64
	isWithdrawn    bool
}

type modelHold struct {
	sequence  uint64
	costUnits []uint64
	slots     []int
}

// shardModel applies each command to a shard, and to its own accounts one patient at a time.
type shardModel struct {
	shard                      *testShard
	random                     *rand.Rand
	patients                   []modelPatient
	holds                      []modelHold
	nextSequence, nextPosition uint64
	drawCostUnits              func() uint64
	// caseCounts is how often each named case was drawn.
	caseCounts map[string]uint64
}

func (model *shardModel) enrollPatients() {
	policies := [modelPolicyCount]*pomonav1.Policy{{Id: 0, CapacityUnits: 300}, testPolicy, {Id: 2, CapacityUnits: 50}}
	for numbers := range slices.Chunk(makeRange(modelPatientCount), 333) {
		policyID := model.random.IntN(modelPolicyCount)
		policy := policies[policyID]
		priorSpendUnits := make([]uint64, len(numbers))
		for position := range numbers {
			priorSpendUnits[position] = model.random.Uint64N(policy.CapacityUnits + 1)
			model.patients = append(model.patients,
				modelPatient{policyID: policyID, remainingUnits: policy.CapacityUnits - priorSpendUnits[position]})
		}
		model.shard.mustApply(makeEnroll("", policy, numbers, priorSpendUnits))
	}
}

// drawSubset draws, for each block, none, all, a range, a sparse sample or a dense sample of slots.
func (model *shardModel) drawSubset(setName string, slots []int) (subset []int, encoded []byte) {
	for len(slots) > 0 {
		blockLength, _ := slices.BinarySearch(slots, (slots[0]/blockSlotCount+1)*blockSlotCount)
		candidates := slots[:blockLength]
		slots = slots[blockLength:]
		if model.random.IntN(3) == 0 {
			candidates = candidates[model.random.IntN(len(candidates)):]
			candidates = candidates[:model.random.IntN(len(candidates))+1]
		}
		probabilities := []float64{0, 0.0002, 0.03, 0.07, 0.6, 0.99, 1, 1}
		probability := probabilities[model.random.IntN(len(probabilities))]
		for _, slot := range candidates {
			if model.random.Float64() < probability {
				subset = append(subset, slot)
			}
		}
	}
	set := convertSlots(subset)
	set.RunOptimize()
	statistics := set.Stats()
	model.caseCounts[setName+" array"] += statistics.ArrayContainers
	model.caseCounts[setName+" bitmap"] += statistics.BitmapContainers
	model.caseCounts[setName+" run"] += statistics.RunContainers
	return subset, patient.EncodeSet(set)
}

func convertSlots(slots []int) *patient.Set {
	indexes := make([]patient.Index, len(slots))
	for position, slot := range slots {
		indexes[position] = patient.MakeIndex(testShardID, uint32(slot))
	}
	return patient.NewSet(indexes...)
}

func (model *shardModel) reserveBudget() {
	held := modelHold{sequence: model.nextSequence}
	model.nextSequence++
	for range modelPolicyCount {
		held.costUnits = append(held.costUnits, model.drawCostUnits())
	}
	namedSlots, namedSet := model.drawSubset("reserved", makeRange(modelPatientCount))
	var withdrawnCount, deniedCount uint64
	for _, slot := range namedSlots {
		account := &model.patients[slot]
		switch costUnits := held.costUnits[account.policyID]; {
		case account.isWithdrawn:
			withdrawnCount++
		case costUnits == 0 || costUnits > account.remainingUnits:
			deniedCount++
		default:
			account.remainingUnits -= costUnits
			held.slots = append(held.slots, slot)
		}
	}
	model.caseCounts["withdrawn patient"] += withdrawnCount
	model.caseCounts["denied patient"] += deniedCount
	model.holds = append(model.holds, held)

	command := makeReserve(held.sequence, 0, namedSet)
	command.GetReserve().CostUnits = held.costUnits
	admitted, err := patient.DecodeSet(model.shard.mustApply(command).AdmittedPatientSet)
	if err != nil {
		model.shard.t.Fatal(err)
	}
	if !admitted.Equals(convertSlots(held.slots)) {
		model.shard.t.Fatalf("sequence %d: the %d admitted patients differ from the %d expected",
			held.sequence, admitted.GetCardinality(), len(held.slots))
	}
}

func (model *shardModel) settleHold() {
	holdIndex := model.random.IntN(len(model.holds))
	held := model.holds[holdIndex]
	model.holds = slices.Delete(model.holds, holdIndex, holdIndex+1)

	decision, unchargedSlots := &statev1.ShardDecision{Sequence: held.sequence}, held.slots
	outcome := []string{"abort", "full charge", "partial refund"}[model.random.IntN(3)]
	model.caseCounts[outcome]++
	if outcome != "abort" {
		decision.CostUnits = slices.Clone(held.costUnits)
		unchargedSlots, decision.UnchargedPatientSet = model.drawSubset("uncharged", held.slots)
	}
	if outcome == "partial refund" {
		for policyID, reservedUnits := range held.costUnits {
			decision.CostUnits[policyID] = model.random.Uint64N(reservedUnits + 1)
		}
	}
	for _, slot := range held.slots {
		account := &model.patients[slot]
		account.remainingUnits += held.costUnits[account.policyID]
		if len(unchargedSlots) > 0 && unchargedSlots[0] == slot {
			unchargedSlots = unchargedSlots[1:]
		} else {
			account.remainingUnits -= decision.CostUnits[account.policyID]
		}
	}
	model.shard.mustApply(makeSettle(model.nextPosition, 0, decision))
	model.nextPosition++
}

func (model *shardModel) withdrawPatients() {
	for range 1 + model.random.IntN(200) {
		slot := model.random.IntN(modelPatientCount)
		model.patients[slot].isWithdrawn = true
		model.shard.mustApply(makeWithdrawal("", slot))
	}
}

func (model *shardModel) runStep(step int) {
	switch choice := model.random.IntN(12); {
	case choice == 0:
		model.withdrawPatients()
	case choice <= 2:
		model.shard.restart()
	case choice <= 7 && len(model.holds) > 0:
		model.settleHold()
	default:
		model.reserveBudget()
	}
	model.compareBalances(step)
}

func (model *shardModel) compareBalances(step int) {
	balances := model.shard.readBalances(0, len(model.patients))
	for slot := step; slot < len(balances); slot += 97 {
		if units := model.shard.readBalance(patient.MakeIndex(testShardID, uint32(slot))); units != balances[slot] {
			model.shard.t.Fatalf("step %d: slot %d has %d units when read alone, and %d in a list", step, slot, units, balances[slot])
		}
	}
	for slot, account := range model.patients {
		if remainingUnits := balances[slot]; remainingUnits != account.remainingUnits {
			model.shard.t.Fatalf("step %d: slot %d has %d remaining units, expected %d", step, slot, remainingUnits, account.remainingUnits)
		}
	}
}

func TestBalancesMatchPerPatientModelForEveryContainerType(t *testing.T) {
	caseCounts := map[string]uint64{}
	for seed := range uint64(modelSeedCount) {
		t.Logf("seed %d", seed)
		model := &shardModel{shard: newTestShard(t, 0), random: rand.New(rand.NewPCG(seed, 0)), caseCounts: caseCounts}
		model.drawCostUnits = func() uint64 { return model.random.Uint64N(25) }
		model.enrollPatients()
		for step := range modelStepCount {
			model.runStep(step)
		}
	}
	for _, name := range []string{
		"reserved array", "reserved bitmap", "reserved run", "uncharged array", "uncharged bitmap", "uncharged run",
		"denied patient", "withdrawn patient", "abort", "full charge", "partial refund",
	} {
		if caseCounts[name] < modelSeedCount {
			t.Errorf("case %q was drawn %d times, expected at least %d", name, caseCounts[name], modelSeedCount)
		}
	}
}
