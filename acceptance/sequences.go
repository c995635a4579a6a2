package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	sequenceCohortSize = 6000 * shardCount
	// A sequence has uniformStepCount large transactions of one cost in a row, and then mixedStepCount among other calls.
	uniformStepCount = 40
	mixedStepCount   = 40
)

var sequencePolicies = []string{"large", "small"} // by policy ID

// limitedFractions are the fractions of a cohort that are enrolled with too little allowance for the whole sequence.
var limitedFractions = []float64{0.5, 0.002, 0}

// sequenceClient sends the calls of one Sequence from one goroutine, and repeats each until it has a definite reply.
// After the first error it sends nothing.
type sequenceClient struct {
	*Sequence
	run    *run
	random *rand.Rand
	tokens map[uint32]client.Token
	cohort []uint32 // without the sentinels
	// These have each patient's cost of one large transaction, and remainder after the enrollment.
	costUnits, initialUnits map[uint32]uint64
	// sentinels has one patient of each shard, whom each transaction on that shard names, and whose held_units therefore
	// show when it is settled. openUnits has the cost of the open transactions on each sentinel.
	sentinels [shardCount]uint32
	openUnits [shardCount]uint64
	err       error
}

func (run *run) newSequenceClient(name string) *sequenceClient {
	sequence := &Sequence{Name: name, PolicyIDs: map[uint32]uint32{}}
	appendLocked(run, &run.record.Sequences, sequence)
	return &sequenceClient{
		Sequence: sequence, run: run, random: run.newRandom(name),
		tokens: map[uint32]client.Token{}, costUnits: map[uint32]uint64{}, initialUnits: map[uint32]uint64{},
	}
}

// sendIdleSequences sends sequences to a ledger without other load, and restarts all of its nodes twice in each.
func (run *run) sendIdleSequences(ctx context.Context, injector *injector) error {
	for index, fraction := range limitedFractions {
		sender := run.newSequenceClient(fmt.Sprint("idle-", index))
		restartIndexes := []int{sender.random.IntN(uniformStepCount), uniformStepCount + sender.random.IntN(mixedStepCount)}
		sender.sendSequence(ctx, fraction, func(stepIndex int) bool {
			if slices.Contains(restartIndexes, stepIndex) {
				stopServers(drawElement(sender.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}), injector.activeNodes...)
				sender.err = errors.Join(sender.err, injector.restoreCluster(ctx))
			}
			return true
		})
		if sender.err != nil {
			return fmt.Errorf("sequence %s: %w", sender.Name, sender.err)
		}
	}
	return nil
}

// sendLoadedSequences sends sequences beside the other load and the faults, until loadCtx ends.
func (run *run) sendLoadedSequences(ctx, loadCtx context.Context) {
	for index := 0; loadCtx.Err() == nil; index++ {
		sender := run.newSequenceClient(fmt.Sprint("loaded-", index))
		sender.sendSequence(ctx, limitedFractions[index%len(limitedFractions)], func(int) bool {
			return sleepFor(loadCtx, 300*time.Millisecond)
		})
		if sender.err != nil {
			run.reportIncident("sequence %s: %v", sender.Name, sender.err)
			return
		}
	}
}

// sendSequence calls shouldContinue while each large reservation is open.
func (sender *sequenceClient) sendSequence(ctx context.Context, limitedFraction float64, shouldContinue func(stepIndex int) bool) {
	random := sender.random
	multiplier := 40 + 20*random.Float64()
	sender.enrollCohort(ctx, multiplier, limitedFraction)
	named := sender.cohort
	for index, isActive := 0, true; isActive && sender.err == nil && index < uniformStepCount+mixedStepCount; index++ {
		if random.IntN(4) == 0 {
			named = drawSubset(random, sender.cohort, drawElement(random, []float64{1, 0.99, 0.75}))
		}
		isMixed := index >= uniformStepCount
		reservation := sender.reserveBudget(ctx, named, multiplier)
		if isActive = shouldContinue(index); isMixed {
			sender.sendRandomCall(ctx, multiplier, index)
		}
		if sender.endTransaction(ctx, reservation, isMixed); isMixed {
			sender.sendRandomCall(ctx, multiplier, index)
		}
	}
	sender.listBalances(ctx)
}

func drawSubset(random *rand.Rand, patients []uint32, fraction float64) []uint32 {
	return slices.DeleteFunc(slices.Clone(patients), func(uint32) bool { return random.Float64() >= fraction })
}

func (sender *sequenceClient) retryCall(ctx context.Context, call func(context.Context) error) {
	if sender.err == nil {
		sender.err = waitUntil(ctx, func(ctx context.Context) error {
			err := call(ctx)
			sender.run.recordError(err)
			return err
		})
	}
}

func (sender *sequenceClient) recordStep(step *Step) {
	if sender.err == nil {
		step.End, sender.Steps = sender.run.getTime(), append(sender.Steps, step)
	}
}

// enrollCohort leaves each limited patient a multiple of the cost, or one unit more or less.
func (sender *sequenceClient) enrollCohort(ctx context.Context, multiplier, limitedFraction float64) {
	for policyID, name := range sequencePolicies {
		policy, enrollment := sender.run.record.Policies[policyID], client.Enrollment{Policy: name}
		costUnits := uint64(math.Ceil(computeCostUnits(policy.Order, multiplier, 1) * (1 + 1e-11)))
		for range sequenceCohortSize / 2 {
			var priorUnits uint64
			if sender.random.Float64() < limitedFraction {
				priorUnits = policy.CapacityUnits - costUnits*(12+sender.random.Uint64N(60)) + sender.random.Uint64N(3) - 1
			}
			enrollment.Tokens = append(enrollment.Tokens, drawToken(sender.random))
			enrollment.PriorSpendUnits = append(enrollment.PriorSpendUnits, priorUnits)
		}
		for position, patient := range sender.enrollTokens(ctx, 0, enrollment) {
			sender.tokens[patient], sender.PolicyIDs[patient] = enrollment.Tokens[position], uint32(policyID)
			sender.costUnits[patient], sender.initialUnits[patient] = costUnits, policy.CapacityUnits-enrollment.PriorSpendUnits[position]
			if policyID == 0 && enrollment.PriorSpendUnits[position] == 0 && sender.sentinels[patient>>24] == 0 {
				sender.sentinels[patient>>24] = patient
			} else {
				sender.cohort = append(sender.cohort, patient)
			}
		}
	}
}

func (sender *sequenceClient) enrollTokens(ctx context.Context, hospital int, enrollment client.Enrollment) []uint32 {
	step := &Step{Kind: stepPriorSpend, Hospital: hospital, Units: enrollment.PriorSpendUnits}
	sender.retryCall(ctx, func(ctx context.Context) error {
		result, err := sender.run.hospitals[hospital].EnrollTokens(ctx, enrollment)
		if err == nil {
			step.Patients = result.Patients
		}
		return err
	})
	sender.recordStep(step)
	return step.Patients
}

func (sender *sequenceClient) sendRandomCall(ctx context.Context, multiplier float64, stepIndex int) {
	random := sender.random
	patient := drawElement(random, sender.cohort)
	token := sender.tokens[patient]
	switch draw := random.IntN(20); {
	case draw < 8: // a small transaction, which costs as much as up to 25 large ones
		named := append(drawSubset(random, sender.cohort, 2e-4), patient)
		sender.endTransaction(ctx, sender.reserveBudget(ctx, named, multiplier/(1+4*random.Float64())), true)
	case draw < 10:
		sender.endTransaction(ctx, sender.reserveBudget(ctx, drawSubset(random, sender.cohort, 0.8), multiplier*(1+random.Float64())), true)
	case draw < 13:
		sender.retryCall(ctx, func(ctx context.Context) error {
			_, err := sender.run.hospitals[0].WithdrawConsent(ctx, &pomonav1.WithdrawConsentRequest{Token: token[:]})
			return err
		})
		sender.recordStep(&Step{Kind: stepWithdraw, Patients: []uint32{patient}})
	case draw < 19: // two equal values and a repeat, which leave the cost of a few transactions, or an excess
		availableUnits := sender.costUnits[patient] * uint64(stepIndex-15+random.IntN(25))
		units := (sender.initialUnits[patient] - min(availableUnits, sender.initialUnits[patient])) / 2
		for _, hospital := range []int{1, 2, 1} {
			sender.enrollTokens(ctx, hospital, client.Enrollment{
				Policy: sequencePolicies[sender.PolicyIDs[patient]], Tokens: []client.Token{token}, PriorSpendUnits: []uint64{units},
			})
		}
	default:
		sender.listBalances(ctx)
	}
	if random.IntN(2) == 0 {
		sender.readBalance(ctx, patient)
	}
}

func (sender *sequenceClient) reserveBudget(ctx context.Context, patients []uint32, multiplier float64) *Step {
	step := &Step{Kind: stepReserve, Key: fmt.Sprint(sender.Name, "-", len(sender.Steps)), Multiplier: multiplier}
	step.Patients = slices.Clone(patients)
	for _, sentinel := range sender.sentinels {
		if slices.ContainsFunc(patients, func(patient uint32) bool { return patient>>24 == sentinel>>24 }) {
			step.Patients = append(step.Patients, sentinel)
		}
	}
	slices.Sort(step.Patients)
	step.Patients = slices.Compact(step.Patients)
	sender.retryCall(ctx, func(ctx context.Context) error {
		response, err := sender.run.hospitals[0].ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
			Key: step.Key, Patients: client.SelectPatients(step.Patients), Mechanism: &pomonav1.Mechanism{NoiseMultiplier: multiplier},
		})
		if client.GetErrorReason(err) == reasonStale {
			return nil // it expired before any reply arrived
		} else if err != nil {
			return err
		}
		step.Outcome, step.UnavailableShards = convertOutcome(response.Transaction), response.UnavailableShards
		step.Admitted, err = client.DecodePatientSet(response.AdmittedPatientSet)
		return err
	})
	for shard, sentinel := range sender.sentinels {
		if step.isAdmitted(sentinel) {
			sender.openUnits[shard] += step.getCost(0)
		} else if step.State != stateReserved {
			sender.waitForSettlement(ctx, sentinel)
		}
	}
	sender.recordStep(step)
	return step
}

// endTransaction commits for all or some of the admitted patients. With isMixed, it may also release, or commit a lower cost.
// It waits for the settlement only if that returns allowance.
func (sender *sequenceClient) endTransaction(ctx context.Context, reservation *Step, isMixed bool) {
	random, ledger, step := sender.random, sender.run.hospitals[0], &Step{Kind: stepEnd, Key: reservation.Key}
	request := &pomonav1.CommitBudgetRequest{Key: step.Key}
	if random.IntN(3) == 0 {
		step.Patients = drawSubset(random, reservation.Admitted, drawElement(random, []float64{0.001, 0.05, 0.5}))
	}
	if len(step.Patients) > 0 {
		request.UnchargedPatients = client.SelectPatients(step.Patients)
	}
	if isMixed && random.IntN(3) == 0 {
		request.Mechanism = &pomonav1.Mechanism{NoiseMultiplier: 1.2 * reservation.Multiplier}
	}
	isRelease := isMixed && random.IntN(10) == 0
	sender.retryCall(ctx, func(ctx context.Context) (err error) {
		var response interface{ GetTransaction() *pomonav1.Outcome }
		if isRelease {
			response, err = ledger.ReleaseBudget(ctx, &pomonav1.ReleaseBudgetRequest{Key: step.Key})
		} else {
			response, err = ledger.CommitBudget(ctx, request)
		}
		if client.GetErrorReason(err) == reasonStale {
			response, err = ledger.GetTransaction(ctx, &pomonav1.GetTransactionRequest{Key: step.Key})
		}
		step.Outcome = convertOutcome(response.GetTransaction())
		return err
	})
	sender.recordStep(step)
	returnsAllowance := !step.isCharged() || len(step.Patients) > 0 || request.Mechanism != nil || len(reservation.UnavailableShards) > 0
	for shard, sentinel := range sender.sentinels {
		if reservation.isAdmitted(sentinel) {
			sender.openUnits[shard] -= reservation.getCost(0)
		}
		if returnsAllowance {
			sender.waitForSettlement(ctx, sentinel)
		}
	}
}

func newListRequest(firstPatient, lastPatient uint32) *pomonav1.ListBudgetsRequest {
	return &pomonav1.ListBudgetsRequest{
		Shard: firstPatient >> 24, FirstSlot: firstPatient % (1 << 24), SlotCount: lastPatient - firstPatient + 1,
	}
}

// waitForSettlement waits until only the open transactions hold allowance of sentinel, or they too have expired.
func (sender *sequenceClient) waitForSettlement(ctx context.Context, sentinel uint32) {
	sender.retryCall(ctx, func(ctx context.Context) error {
		for range 100 {
			page, err := sender.run.auditor.ListBudgets(ctx, newListRequest(sentinel, sentinel))
			if err != nil || page.HeldUnits[0] == sender.openUnits[sentinel>>24] || page.HeldUnits[0] == 0 {
				return err
			}
			sleepFor(ctx, 5*time.Millisecond)
		}
		return fmt.Errorf("patient %d has the hold of an ended transaction", sentinel)
	})
}

func (sender *sequenceClient) readBalance(ctx context.Context, patient uint32) {
	step, token := &Step{Kind: stepRead, Patients: []uint32{patient}}, sender.tokens[patient]
	sender.retryCall(ctx, func(ctx context.Context) error {
		response, err := sender.run.auditor.GetBudget(ctx, &pomonav1.GetBudgetRequest{Token: token[:]})
		step.Units = []uint64{response.GetRemainingUnits()}
		return err
	})
	sender.recordStep(step)
}

func (sender *sequenceClient) listBalances(ctx context.Context) {
	allPatients := slices.Sorted(maps.Keys(sender.tokens))
	for shard := range uint32(shardCount) {
		patients := slices.DeleteFunc(slices.Clone(allPatients), func(patient uint32) bool { return patient>>24 != shard })
		step := &Step{Kind: stepRead, Patients: patients}
		sender.retryCall(ctx, func(ctx context.Context) error {
			page, err := sender.run.auditor.ListBudgets(ctx, newListRequest(patients[0], patients[len(patients)-1]))
			if err != nil {
				return err
			}
			for _, patient := range patients {
				step.Units = append(step.Units, page.RemainingUnits[patient-patients[0]])
			}
			return nil
		})
		sender.recordStep(step)
	}
}
