package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const modelTokenCount = 6

var modelHospitals = [...]string{"north", "south", ""}

// modelPerson follows docs/privacy-officer/prior-spend.md and docs/privacy-officer/merges.md.
type modelPerson struct {
	// numbers has the kept token first.
	numbers []int
	policy  *pomonav1.Policy
	// priorUnits[entry][id] is the entry's highest value at the order of memoryPolicies[id] or above.
	priorUnits  map[modelEntry][3]uint64
	isWithdrawn bool
}

// modelEntry is the ID of an entry. At version 3 a hospital had one value for the whole person, and number is zero.
type modelEntry struct{ hospital, number int }

// modelRelease is a committed direct transaction.
type modelRelease struct {
	numbers   []int
	units     uint64
	isSampled bool
}

// personModel runs each operation on a ledger and on the reference.
type personModel struct {
	version  uint32
	ledger   *memoryLedger
	random   *rand.Rand
	persons  [modelTokenCount]*modelPerson
	releases []modelRelease
	// acknowledged repeats the operations that have succeeded.
	acknowledged []func() error
	counts       map[string]int
}

// computeSpend returns the true spend, or a lower bound if isUnbounded is set.
func (model *personModel) computeSpend(person *modelPerson) (units uint64, isUnbounded bool) {
	for _, highest := range person.priorUnits {
		units, isUnbounded = units+highest[0], isUnbounded || highest[person.policy.Id] < highest[0]
	}
	for _, release := range model.releases {
		var tokenCount uint64
		for _, number := range release.numbers {
			if model.persons[number] == person {
				tokenCount++
			}
		}
		if release.isSampled && tokenCount > 1 {
			units, isUnbounded = units+tokenCount*release.units, true
		} else {
			units += tokenCount * tokenCount * release.units
		}
	}
	return units, isUnbounded
}

func (model *personModel) computeRemaining(person *modelPerson) uint64 {
	units, isUnbounded := model.computeSpend(person)
	if isUnbounded {
		return 0
	}
	return person.policy.CapacityUnits - min(person.policy.CapacityUnits, units)
}

// checkUpperBounds applies during an operation, which the reference lacks until it is acknowledged.
func (model *personModel) checkUpperBounds() {
	for number, person := range model.persons {
		budget, maxUnits := model.ledger.readBudget(number), model.computeRemaining(person)
		if budget.RemainingUnits > maxUnits || person.isWithdrawn && !budget.ConsentWithdrawn {
			model.ledger.t.Fatalf("token %d has %v, expected at most %d units and the consent of %+v", number, budget, maxUnits, person)
		}
	}
}

func (model *personModel) checkBalances() {
	for number, person := range model.persons {
		budget := model.ledger.readBudget(number)
		units, isUnbounded := model.computeSpend(person)
		excessUnits := units - min(units, person.policy.CapacityUnits)
		if budget.RemainingUnits != model.computeRemaining(person) || budget.ConsentWithdrawn != person.isWithdrawn ||
			(budget.PriorSpendUnbounded || budget.Merge.GetOverlapUnbounded()) != isUnbounded || budget.Merge.GetSpendUnbounded() ||
			budget.ExcessPriorSpendUnits != excessUnits && !budget.Merge.GetOverlapUnbounded() ||
			max(1, int(budget.Merge.GetTokenCount())) != len(person.numbers) {
			model.ledger.t.Fatalf("token %d has %v, expected a spend of %d (unbounded: %t) for %+v", number, budget, units, isUnbounded, person)
		}
	}
}

// runOperation interrupts operation a few times, with repeats of earlier operations in between, and then finishes it.
// isMonotonic states that it returns no allowance, as the correction of an unbounded prior spend would.
func (model *personModel) runOperation(isMonotonic bool, operation func() error) {
	for model.random.IntN(2) == 0 {
		var err error
		if model.ledger.interruptCalls(model.random.IntN(12), func() { err = operation() }); err == nil {
			break
		} else if !apierror.IsRetryable(err) {
			model.ledger.t.Fatal(err)
		}
		model.counts["interrupted"]++
		if model.repeatEarlierOperation(); isMonotonic {
			model.checkUpperBounds()
		}
	}
	testutil.RequireNoError(model.ledger.t, operation())
	model.acknowledged = append(model.acknowledged, operation)
}

// repeatEarlierOperation repeats an acknowledged call, or applies a delayed copy of any command.
func (model *personModel) repeatEarlierOperation() {
	ledger := model.ledger
	switch choice := model.random.IntN(5); {
	case choice < 2 && len(model.acknowledged) > 0:
		testutil.RequireNoError(ledger.t, model.acknowledged[model.random.IntN(len(model.acknowledged))]())
	case choice < 4:
		call := ledger.commands[model.random.IntN(len(ledger.commands))]
		if command, isShardCommand := call.Request.(*statev1.ShardCommand); isShardCommand && command.GetReserve() == nil {
			ledger.callShard(call.GroupID.GetIndex(), proto.CloneOf(command))
		}
	default:
		ledger.restartShards()
	}
}

func (model *personModel) declarePriorSpend(number int) {
	hospital, person := model.random.IntN(len(modelHospitals)), model.persons[number]
	policy, units := person.policy, unitsPerPercent*(1+model.random.Uint64N(12))
	if model.random.IntN(4) == 0 {
		policy = memoryPolicies[model.random.IntN(len(memoryPolicies))]
	}
	for other := range modelHospitals {
		// Only the same hospital and token can restate an unbounded entry.
		if highest := person.priorUnits[modelEntry{other, number}]; model.version >= clusterversion.Fourth && highest[person.policy.Id] < highest[0] {
			hospital = other
		}
	}
	_, wasUnbounded := model.computeSpend(person)
	var response *pomonav1.EnrollPatientsResponse
	model.runOperation(!wasUnbounded, func() (err error) {
		response, err = model.ledger.enrollToken(modelHospitals[hospital], policy, number, units)
		return err
	})
	entry := modelEntry{hospital: hospital}
	if model.version >= clusterversion.Fourth {
		entry.number = number
	}
	highest := person.priorUnits[entry]
	for id := range policy.Id + 1 {
		highest[id] = max(highest[id], units)
	}
	person.priorUnits[entry] = highest
	spentUnits, isUnbounded := model.computeSpend(person)
	if (isUnbounded || spentUnits > person.policy.CapacityUnits) && len(response.ConflictPositions) != 1 {
		model.ledger.t.Fatalf("response is %v for the overspent %+v, expected a conflict", response, person)
	}
	if wasUnbounded && !isUnbounded {
		model.counts["corrected"]++
	}
	if number != person.numbers[0] {
		model.counts["forwarded"]++
	}
}

func (model *personModel) withdrawToken(number int) {
	model.runOperation(true, func() error {
		_, err := model.ledger.WithdrawTokens(model.ledger.t.Context(), nil, "north", []patient.Token{makeToken(number)})
		return err
	})
	model.persons[number].isWithdrawn = true
}

// mergePersons keeps the token with the lower order, and skips a merge that the ledger may refuse for its direction.
func (model *personModel) mergePersons(kept, duplicate *modelPerson) {
	if duplicate.policy.Order < kept.policy.Order {
		kept, duplicate = duplicate, kept
	}
	if units, _ := model.computeSpend(kept); units == 0 && model.computeRemaining(duplicate) < duplicate.policy.CapacityUnits/2 {
		return
	}
	merge := model.ledger.makeMerge(kept.numbers[0], duplicate.numbers[0])
	_, isKeptUnbounded := model.computeSpend(kept)
	_, isDuplicateUnbounded := model.computeSpend(duplicate)
	// A lower order can bound the duplicate's spend, and so return allowance to it.
	isMonotonic := kept.policy == duplicate.policy && !isKeptUnbounded && !isDuplicateUnbounded
	model.runOperation(isMonotonic, func() error {
		callCount, err := model.ledger.finishMerge(merge)
		if callCount > 1 {
			model.counts["resumed"]++
		}
		return err
	})
	for entry, highest := range duplicate.priorUnits {
		for id, units := range kept.priorUnits[entry] {
			highest[id] += units
		}
		kept.priorUnits[entry] = highest
	}
	kept.numbers, kept.isWithdrawn = append(kept.numbers, duplicate.numbers...), kept.isWithdrawn || duplicate.isWithdrawn
	for _, number := range duplicate.numbers {
		if model.persons[number] = kept; model.ledger.countAccessRecords(pomonav1.AccessKind_ACCESS_KIND_MERGE, number) == 0 {
			model.ledger.t.Fatalf("token %d has no access record of its merge", number)
		}
	}
	model.counts[fmt.Sprint("merged ", min(len(kept.numbers), 4))]++
}

func (model *personModel) chargeTokens(numbers []int) {
	release := modelRelease{units: unitsPerPercent * (1 + model.random.Uint64N(4)), isSampled: model.random.IntN(12) == 0}
	expected := slices.DeleteFunc(slices.Clone(numbers), func(number int) bool {
		person := model.persons[number]
		return number != person.numbers[0] || person.isWithdrawn || model.computeRemaining(person) < release.units
	})
	if release.numbers = model.ledger.chargeTokens(release.units, release.isSampled, numbers...); !slices.Equal(release.numbers, expected) {
		model.ledger.t.Fatalf("a transaction admitted tokens %v, expected %v", release.numbers, expected)
	}
	model.releases = append(model.releases, release)
}

// The reference is commutative and idempotent between merges, so each seed is one permutation with repeats.
func TestPersonsMatchTheReferenceModel(t *testing.T) {
	t.Parallel()
	for _, version := range []uint32{clusterversion.Third, clusterversion.Current} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkReferenceModel(t, version) })
	}
}

func checkReferenceModel(t *testing.T, version uint32) {
	counts := map[string]int{}
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			model := &personModel{version: version, ledger: newMemoryLedger(t, version), random: random, counts: counts}
			for number := range model.persons {
				policy := memoryPolicies[min(random.IntN(5), 2)]
				model.persons[number] = &modelPerson{numbers: []int{number}, policy: policy, priorUnits: map[modelEntry][3]uint64{}}
				testutil.Must(model.ledger.enrollToken("north", policy, number, 0))
			}
			for range 40 {
				numbers := random.Perm(modelTokenCount)
				switch first, second, choice := model.persons[numbers[0]], model.persons[numbers[1]], random.IntN(40); {
				case choice < 16:
					model.declarePriorSpend(numbers[0])
				case choice < 17:
					model.withdrawToken(numbers[0])
				case choice < 22 && first != second:
					model.mergePersons(first, second)
				case choice < 30:
					model.chargeTokens(numbers[:1+random.IntN(3)])
				default:
					model.repeatEarlierOperation()
				}
				model.checkBalances()
			}
		})
	}
	for _, name := range []string{"interrupted", "corrected", "forwarded", "resumed", "merged 2", "merged 3", "merged 4"} {
		if counts[name] < 50 {
			t.Errorf("%d operations were %s, expected at least 50", counts[name], name)
		}
	}
}
