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
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
)

// PolicyName is the policy of every patient that EnrollPatients enrolls.
const PolicyName = "ledger-job"

const (
	policyOrder   = 8
	capacityUnits = 1e15
	// NoiseMultiplier allows about 2.5 billion charges.
	NoiseMultiplier = 1e5
	// In JobRounds, one patient in exhaustedInterval has no remaining budget.
	exhaustedInterval = 101

	enrollmentBatchLength = 1 << 20
	settlementPollDelay   = time.Millisecond
	// settlementTimeout is the promised bound on the life of a reservation.
	settlementTimeout = time.Minute
	maxViolationCount = 20
)

// Accounts is a job's own record of its patients, which are numbered from 0.
type Accounts struct {
	ledger     *client.Ledger
	options    Options
	shardCount uint32
	// Indexes and ChargeCounts have one element for each patient.
	Indexes      []client.PatientIndex
	ChargeCounts []uint32
	// ChargedNoiseMultiplier determines the cost of each charge.
	ChargedNoiseMultiplier float64

	mutex      sync.Mutex // guards Violations while a job runs
	Violations []string
}

func (patients *Accounts) isEligible(number int) bool {
	return patients.options.Job != JobRounds || number%exhaustedInterval != 0
}

// AddViolation keeps the first maxViolationCount messages. It is safe for concurrent use.
func (patients *Accounts) AddViolation(format string, arguments ...any) {
	patients.mutex.Lock()
	defer patients.mutex.Unlock()
	if len(patients.Violations) < maxViolationCount {
		patients.Violations = append(patients.Violations, fmt.Sprintf(format, arguments...))
	}
}

// MakeToken returns the token of the patient with this number in the job with this seed.
func MakeToken(seed uint64, number int) (token client.Token) {
	binary.BigEndian.PutUint64(token[:], seed)
	binary.BigEndian.PutUint64(token[8:], uint64(number+1))
	return token
}

// VisitCohort draws one patient from each of cohortSize equal blocks of patientCount patients, and
// calls visit with their numbers in ascending order.
func VisitCohort(seed draw.Value, patientCount, cohortSize int, visit func(number int)) {
	blockLength := patientCount / cohortSize
	for block := range cohortSize {
		visit(block*blockLength + seed.Derive(block).ToIndex(blockLength))
	}
}

// EnrollPatients creates the policy PolicyName and enrolls options.PatientCount patients under it.
// ledger must have the operator's certificate.
func EnrollPatients(ctx context.Context, ledger *client.Ledger, options Options) (*Accounts, error) {
	layout, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return nil, err
	}
	if _, err := ledger.CreatePolicy(ctx, &pomonav1.CreatePolicyRequest{
		Name: PolicyName, Allowance: &pomonav1.CreatePolicyRequest_CapacityUnits{CapacityUnits: capacityUnits},
		Delta: 1e-6, Order: policyOrder, MaxAllowanceShare: 1,
	}); err != nil {
		return nil, err
	}
	patients := &Accounts{
		ledger:       ledger,
		options:      options,
		shardCount:   layout.ShardCount,
		ChargeCounts: make([]uint32, options.PatientCount),
		Violations:   []string{},

		ChargedNoiseMultiplier: NoiseMultiplier,
	}
	for first := 0; first < options.PatientCount; first += enrollmentBatchLength {
		count := min(enrollmentBatchLength, options.PatientCount-first)
		enrollment := client.Enrollment{Policy: PolicyName, Tokens: make([]client.Token, count), PriorSpendUnits: make([]uint64, count)}
		enrollment.Hospital = options.Hospital
		for offset := range count {
			enrollment.Tokens[offset] = MakeToken(options.Seed, first+offset)
			if !patients.isEligible(first + offset) {
				enrollment.PriorSpendUnits[offset] = capacityUnits
			}
		}
		result, err := ledger.EnrollTokens(ctx, enrollment)
		if err != nil {
			return nil, err
		}
		if result.EnrolledCount != count {
			return nil, fmt.Errorf("%d of %d patients are new, expected all: the cluster has already run seed %d",
				result.EnrolledCount, count, options.Seed)
		}
		patients.Indexes = append(patients.Indexes, result.Patients...)
	}
	// A job draws patients by number, and encodes ascending indexes fastest.
	if options.Job == JobHotKeys {
		slices.Sort(patients.Indexes)
	}
	return patients, nil
}

// chargePatients reserves and commits one transaction, and returns the two answers.
func chargePatients(
	ctx context.Context, ledger *client.Ledger, key string, named, uncharged *pomonav1.PatientSelection,
) (*pomonav1.ReserveBudgetResponse, *pomonav1.Outcome, error) {
	reserved, err := ledger.ReserveBudget(ctx,
		&pomonav1.ReserveBudgetRequest{Key: key, Patients: named, Mechanism: &pomonav1.Mechanism{NoiseMultiplier: NoiseMultiplier}})
	if err != nil {
		return nil, nil, fmt.Errorf("reserve %s: %w", key, err)
	}
	committed, err := ledger.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key, UnchargedPatients: uncharged})
	if err != nil {
		return nil, nil, fmt.Errorf("commit %s: %w", key, err)
	}
	return reserved, committed.Transaction, nil
}

// WaitUntilSettled waits until each shard has been seen without a hold.
func (patients *Accounts) WaitUntilSettled(ctx context.Context) error {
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

// CheckBalances adds to Violations each balance that differs from what ChargeCounts implies.
func (patients *Accounts) CheckBalances(ctx context.Context) error {
	costUnits, err := accounting.ComputeCostUnits(patients.ChargedNoiseMultiplier, 1, policyOrder)
	if err != nil {
		return err
	}
	remainingByShard := make([][]uint64, patients.shardCount)
	for shard := range patients.shardCount {
		for isComplete := false; !isComplete; {
			budgets, err := patients.ledger.ListBudgets(ctx,
				&pomonav1.ListBudgetsRequest{Shard: shard, FirstSlot: uint32(len(remainingByShard[shard]))})
			if err != nil {
				return err
			}
			remainingByShard[shard] = append(remainingByShard[shard], budgets.RemainingUnits...)
			isComplete = len(remainingByShard[shard]) >= int(budgets.PatientCount)
		}
	}
	for number, index := range patients.Indexes {
		var expectedUnits uint64
		if patients.isEligible(number) {
			expectedUnits = capacityUnits - costUnits*uint64(patients.ChargeCounts[number])
		}
		if remainingUnits := remainingByShard[patient.GetShard(index)][patient.GetSlot(index)]; remainingUnits != expectedUnits {
			patients.AddViolation("patient %d has remaining_units %d, expected %d", number, remainingUnits, expectedUnits)
		}
	}
	return nil
}
