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
)

// population is the enrolled patients, by index. Every hospital has enrolled all of them.
type population struct {
	tokens map[uint32]client.Token
	// hot patients are in every client's cohort and in most transactions.
	hot []uint32
	// cohort patients are in every study. Half have the small policy, and run out during the run.
	cohort []uint32
	// scarce patients have room for a few transactions, which compete for it.
	scarce []uint32
}

func (run *run) enrollPatients(ctx context.Context) error {
	random := run.newRandom("patients")
	run.population.tokens = map[uint32]client.Token{}
	for _, request := range []*pomonav1.CreatePolicyRequest{
		{Name: "large", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 9000}, Delta: 1e-6, Order: 2},
		{Name: "small", Allowance: &pomonav1.CreatePolicyRequest_Epsilon{Epsilon: 200}, Delta: 1e-8, Order: 4},
	} {
		request.MaxAllowanceShare = 1
		response, err := run.operator.CreatePolicy(ctx, request)
		if err != nil {
			return err
		}
		policy := response.Policy
		run.record.Policies = append(run.record.Policies, Policy{request.GetEpsilon(), request.Delta, request.Order, policy.CapacityUnits})
		maxRoomUnits := policy.CapacityUnits
		if policy.Name == "large" {
			maxRoomUnits = 0
		}
		for _, group := range []struct {
			list         *[]uint32
			count        int
			maxRoomUnits uint64
		}{
			{&run.population.hot, hotPatientCount / 2, maxRoomUnits},
			{&run.population.cohort, cohortPatientCount / 2, maxRoomUnits},
			{&run.population.scarce, scarcePatientCount / 2, 8e13},
		} {
			patients, err := run.enrollGroup(ctx, random, policy, group.count, group.maxRoomUnits)
			if err != nil {
				return err
			}
			*group.list = append(*group.list, patients...)
		}
	}
	return nil
}

// enrollGroup gives each patient a prior spend that leaves up to maxRoomUnits, or none if that is 0.
func (run *run) enrollGroup(ctx context.Context, random *rand.Rand, policy *pomonav1.Policy, count int, maxRoomUnits uint64) ([]uint32, error) {
	enrollment := client.Enrollment{Policy: policy.Name, Tokens: make([]client.Token, count), PriorSpendUnits: make([]uint64, count)}
	for position := range count {
		for offset := range enrollment.Tokens[position] {
			enrollment.Tokens[position][offset] = byte(random.Uint32())
		}
		if maxRoomUnits > 0 {
			enrollment.PriorSpendUnits[position] = policy.CapacityUnits - random.Uint64N(maxRoomUnits)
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
		run.record.Patients[patient] = Patient{policy.Id, enrollment.PriorSpendUnits[position]}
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
			_, err := drawElement(random, run.hospitals).WithdrawConsent(context.WithoutCancel(ctx), &pomonav1.WithdrawConsentRequest{Token: token[:]})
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
