package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
)

const (
	hotPatientCount    = 16
	cohortPatientCount = 400
	scarcePatientCount = 600
	// bulkPatientCount gives each shard more than 65,536 slots, and so several pages and bitmap containers.
	bulkPatientCount = 280_000
	// One bulk patient in trackedInterval is read during the run.
	trackedInterval = 2000
)

// population is the enrolled patients, by index. Every hospital has enrolled all of them.
type population struct {
	tokens map[uint32]client.Token
	// hot patients are in every client's cohort and in most transactions.
	hot []uint32
	// cohort patients are in every study. Half have the small policy, and run out during the run.
	cohort []uint32
	// scarce patients have budget for a few transactions, which compete for it.
	scarce []uint32
	// limited patients have a policy with a low ceiling, and restated ones get prior spend during the run.
	limited, restated []uint32
	// noisy patients are the whole cohort of noisyStudy.
	noisy []uint32
	// bulk patients are in largeCohortStudy and in large transactions. trackedBulk are those without Patient.Bulk.
	bulk, trackedBulk []uint32
}

// listTrackedPatients returns the patients whose budgets are read one by one.
func (record *Record) listTrackedPatients() (patients []uint32) {
	for patient, enrolled := range record.Patients {
		if !enrolled.Bulk {
			patients = append(patients, patient)
		}
	}
	return patients
}

func (run *run) enrollPatients(ctx context.Context) error {
	random := run.newRandom("patients")
	run.population.tokens = map[uint32]client.Token{}
	policies, population := map[string]*pomonav1.Policy{}, &run.population
	for _, created := range []struct {
		name string
		Policy
	}{
		{"large", Policy{Epsilon: 9000, Delta: 1e-6, Order: 2, CeilingShare: 1}},
		{"small", Policy{Epsilon: 200, Delta: 1e-8, Order: 4, CeilingShare: 1}},
		// The first ceiling allows a study about 50 rounds. The second denies about a third of the transactions.
		{"study-ceiling", Policy{Epsilon: 9000, Delta: 1e-6, Order: 2, CeilingShare: 1e-3}},
		{"transaction-ceiling", Policy{Epsilon: 9000, Delta: 1e-6, Order: 2, CeilingShare: 1e-6}},
	} {
		response, err := run.operator.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
			Name: created.name, Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: created.Epsilon},
			Delta: created.Delta, Order: created.Order, MaxAllowanceShare: created.CeilingShare,
		})
		if err != nil {
			return err
		}
		policies[created.name], created.CapacityUnits = response.Policy, response.Policy.CapacityUnits
		run.record.Policies = append(run.record.Policies, created.Policy)
	}
	smallUnits := policies["small"].CapacityUnits
	for _, group := range []struct {
		list              *[]uint32
		policy            string
		count             int
		maxRemainingUnits uint64
	}{
		{&population.hot, "large", hotPatientCount / 2, 0},
		{&population.cohort, "large", cohortPatientCount / 2, 0},
		{&population.scarce, "large", scarcePatientCount / 2, 8e13},
		{&population.hot, "small", hotPatientCount / 2, smallUnits},
		{&population.cohort, "small", cohortPatientCount / 2, smallUnits},
		{&population.scarce, "small", scarcePatientCount / 2, 8e13},
		{&population.limited, "study-ceiling", 8, 0},
		{&population.limited, "transaction-ceiling", 8, 0},
		{&population.restated, "small", restatedPatientCount, 0},
		{&population.noisy, "large", 8, 0},
		{&population.bulk, "large", bulkPatientCount / 2, 0},
		{&population.bulk, "small", bulkPatientCount / 2, smallUnits / 8},
	} {
		patients, err := run.enrollGroup(ctx, random, policies[group.policy], group.count, group.maxRemainingUnits)
		if err != nil {
			return err
		}
		*group.list = append(*group.list, patients...)
	}
	for position, patient := range population.bulk {
		enrolled := run.record.Patients[patient]
		if enrolled.Bulk = position%trackedInterval != 0; !enrolled.Bulk {
			population.trackedBulk = append(population.trackedBulk, patient)
		}
		run.record.Patients[patient] = enrolled
	}
	bulk := population.bulk
	random.Shuffle(len(bulk), func(i, j int) { bulk[i], bulk[j] = bulk[j], bulk[i] })
	return nil
}

func drawToken(random *rand.Rand) (token client.Token) {
	for offset := range token {
		token[offset] = byte(random.Uint32())
	}
	return token
}

// enrollGroup gives each patient a prior spend that leaves up to maxRemainingUnits, or none if that is 0.
func (run *run) enrollGroup(
	ctx context.Context,
	random *rand.Rand,
	policy *pomonav1.Policy,
	count int,
	maxRemainingUnits uint64,
) ([]uint32, error) {
	enrollment := client.Enrollment{
		Policy: policy.Name, Tokens: make([]client.Token, count), PriorSpendUnits: make([]uint64, count), SharesPriorSpend: true,
	}
	for position := range count {
		enrollment.Tokens[position] = drawToken(random)
		if maxRemainingUnits > 0 {
			enrollment.PriorSpendUnits[position] = policy.CapacityUnits - random.Uint64N(maxRemainingUnits)
		}
	}
	var patients []uint32
	for _, hospital := range run.hospitals {
		result, err := hospital.EnrollTokens(ctx, enrollment)
		if err != nil {
			return nil, err
		}
		if patients != nil && fmt.Sprint(patients) != fmt.Sprint(result.Patients) {
			run.reportIncident("two hospitals received different indexes for the same tokens")
		}
		patients = result.Patients
	}
	for position, patient := range patients {
		run.population.tokens[patient] = enrollment.Tokens[position]
		run.record.Patients[patient] = Patient{PolicyID: policy.Id, PriorUnits: enrollment.PriorSpendUnits[position]}
	}
	return patients, nil
}

// drawPatient favors the hot patients, and a window of scarce ones that moves with time.
func (run *run) drawPatient(random *rand.Rand) uint32 {
	switch random.IntN(3) {
	case 0:
		return drawElement(random, run.population.hot)
	case 1:
		return drawElement(random, run.population.cohort)
	default:
		windowStart := int(run.getTime() * scarcePatientCount / run.duration)
		return run.population.scarce[(windowStart+random.IntN(4))%scarcePatientCount]
	}
}

// drawAnyPatient also draws from the groups that drawPatient omits.
func (run *run) drawAnyPatient(random *rand.Rand) uint32 {
	if random.IntN(2) == 0 {
		return run.drawPatient(random)
	}
	groups := [][]uint32{run.population.limited, run.population.restated, run.population.trackedBulk}
	return drawElement(random, drawElement(random, groups))
}

// withdrawPatients withdraws the consent of two hot patients and up to 38 others during the run.
func (run *run) withdrawPatients(ctx context.Context) {
	random := run.newRandom("withdrawals")
	for index := 1; index <= 40 && sleepFor(ctx, run.duration/40); index++ {
		patient := drawElement(random, run.population.cohort)
		if index%16 == 0 {
			patient = drawElement(random, run.population.hot)
		}
		token, start := run.population.tokens[patient], run.getTime()
		for {
			// The call outlives ctx, so that no withdrawal has an unknown result.
			_, err := drawElement(
				random,
				run.hospitals,
			).WithdrawConsent(
				context.WithoutCancel(ctx),
				&pomonav1.WithdrawConsentRequest{Token: token[:]},
			)
			if !run.recordError(err) {
				appendLocked(run, &run.record.Withdrawals, Withdrawal{Interval{start, run.getTime()}, patient})
				break
			}
			if !sleepFor(ctx, time.Second) {
				run.reportIncident("WithdrawConsent of patient %d: %v", patient, err)
				return
			}
		}
	}
}
