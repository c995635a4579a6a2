package ledgerjob

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
)

const (
	policyName    = "ledger-job"
	policyOrder   = 8
	capacityUnits = 1e15
	// noiseMultiplier leaves room for about 2.5 billion charges.
	noiseMultiplier = 1e5
	// In JobRounds, one patient in exhaustedInterval has no room.
	exhaustedInterval = 101

	enrollmentBatchLength = 1 << 20
	settlementPollDelay   = time.Millisecond
	// settlementTimeout is the promised bound on the life of a reservation.
	settlementTimeout = time.Minute
	maxViolationCount = 20
)

// accounts is the job's own record of its patients, which are numbered from 0.
type accounts struct {
	ledger     *client.Ledger
	options    Options
	shardCount uint32
	// indexes and chargeCounts have one element for each patient.
	indexes      []client.PatientIndex
	chargeCounts []uint32

	mutex      sync.Mutex // guards violations
	violations []string
}

func (patients *accounts) hasRoom(number int) bool {
	return patients.options.Job != JobRounds || number%exhaustedInterval != 0
}

func (patients *accounts) addViolation(format string, arguments ...any) {
	patients.mutex.Lock()
	defer patients.mutex.Unlock()
	if len(patients.violations) < maxViolationCount {
		patients.violations = append(patients.violations, fmt.Sprintf(format, arguments...))
	}
}

func enrollPatients(ctx context.Context, ledger *client.Ledger, options Options) (*accounts, error) {
	layout, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	if _, err := ledger.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		MaxAllowanceShare: 1,
		Name:              policyName, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits}, Delta: 1e-6, Order: policyOrder,
	}); err != nil {
		return nil, err
	}
	patients := &accounts{ledger: ledger, options: options, shardCount: layout.ShardCount, chargeCounts: make([]uint32, options.PatientCount), violations: []string{}}
	for first := 0; first < options.PatientCount; first += enrollmentBatchLength {
		count := min(enrollmentBatchLength, options.PatientCount-first)
		enrollment := client.Enrollment{Policy: policyName, Tokens: make([]client.Token, count), PriorSpendUnits: make([]uint64, count)}
		for offset := range count {
			binary.BigEndian.PutUint64(enrollment.Tokens[offset][:], options.Seed)
			binary.BigEndian.PutUint64(enrollment.Tokens[offset][8:], uint64(first+offset+1))
			if !patients.hasRoom(first + offset) {
				enrollment.PriorSpendUnits[offset] = capacityUnits
			}
		}
		result, err := ledger.EnrollTokens(ctx, enrollment)
		if err != nil {
			return nil, err
		}
		if result.EnrolledCount != count {
			return nil, fmt.Errorf("%d of %d patients are new, expected all: the cluster has already run seed %d", result.EnrolledCount, count, options.Seed)
		}
		patients.indexes = append(patients.indexes, result.Patients...)
	}
	// A job draws patients by number, and encodes ascending indexes fastest.
	if options.Job == JobHotKeys {
		slices.Sort(patients.indexes)
	}
	return patients, nil
}

// chargePatients reserves and commits one transaction, and returns the two answers.
func chargePatients(ctx context.Context, ledger *client.Ledger, key string, named, uncharged *pomonav1.PatientSelection) (*pomonav1.ReserveBudgetResponse, *pomonav1.Outcome, error) {
	reserved, err := ledger.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{Key: key, Patients: named, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: noiseMultiplier}})
	if err != nil {
		return nil, nil, fmt.Errorf("reserve %s: %w", key, err)
	}
	committed, err := ledger.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key, UnchargedPatients: uncharged})
	if err != nil {
		return nil, nil, fmt.Errorf("commit %s: %w", key, err)
	}
	return reserved, committed.Transaction, nil
}

// waitUntilSettled waits until each shard has been seen without a hold.
func (patients *accounts) waitUntilSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlementTimeout)
	defer cancel()
	running, ctx := errgroup.WithContext(ctx)
	for shard := range patients.shardCount {
		running.Go(func() error {
			for {
				budgets, err := patients.ledger.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: shard, SlotCount: 1})
				if err != nil || budgets.HoldCount == 0 {
					return err
				}
				if err := transport.Sleep(ctx, settlementPollDelay); err != nil {
					return fmt.Errorf("shard %d has %d holds, expected none: %w", shard, budgets.HoldCount, err)
				}
			}
		})
	}
	return running.Wait()
}

func (patients *accounts) checkBalances(ctx context.Context) error {
	costUnits, err := accounting.ComputeCostUnits(noiseMultiplier, 1, policyOrder)
	if err != nil {
		return err
	}
	remainingByShard := make([][]uint64, patients.shardCount)
	for shard := range patients.shardCount {
		for isComplete := false; !isComplete; {
			budgets, err := patients.ledger.ListBudgets(ctx, &pomonav1.ListBudgetsRequest{Shard: shard, FirstSlot: uint32(len(remainingByShard[shard]))})
			if err != nil {
				return err
			}
			remainingByShard[shard] = append(remainingByShard[shard], budgets.RemainingUnits...)
			isComplete = len(remainingByShard[shard]) >= int(budgets.PatientCount)
		}
	}
	for number, index := range patients.indexes {
		var expectedUnits uint64
		if patients.hasRoom(number) {
			expectedUnits = capacityUnits - costUnits*uint64(patients.chargeCounts[number])
		}
		if remainingUnits := remainingByShard[patient.GetShard(index)][patient.GetSlot(index)]; remainingUnits != expectedUnits {
			patients.addViolation("patient %d has remaining_units %d, expected %d", number, remainingUnits, expectedUnits)
		}
	}
	return nil
}
