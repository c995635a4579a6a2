package overload

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
)

const (
	// From minLargeCohortSize patients on, largeCohortCount cohorts are drawn before the run.
	minLargeCohortSize, largeCohortCount = 10_000, 13
	parallelReadCount                    = 64
)

var errIncompleteCharge = connect.NewError(connect.CodeAborted, errors.New("not every named patient was charged"))

// sentCommit is a transaction whose commit was sent.
type sentCommit struct {
	number int
	// isPartial means that only the patients of admittedSet were admitted.
	isPartial   bool
	admittedSet []byte
	// isCommitted is false until the ledger has stated the commit.
	isCommitted bool
}

func (job *job) drawLargeCohorts() {
	for index := 0; index < largeCohortCount && job.OperationSize >= minLargeCohortSize; index++ {
		job.selections = append(job.selections, job.selectCohort(index))
	}
}

func (job *job) getCohortIndex(number int) int {
	if len(job.selections) > 0 {
		return number % len(job.selections)
	}
	return number
}

func (job *job) selectCohort(cohortIndex int) *pomonav1.PatientSelection {
	switch {
	case cohortIndex < len(job.selections):
		return job.selections[cohortIndex]
	case job.Job == JobLargeTransactions:
		return client.SelectPatients(job.listIndexes(cohortIndex))
	default:
		return client.SelectTokens(job.listTokens(cohortIndex))
	}
}

func (job *job) formatKey(number int) string {
	return fmt.Sprintf("%016x", draw.NewValue(job.Seed, "overload keys").Derive(number))
}

// chargeCohort reserves and commits one transaction. Every patient has allowance left, so one that
// leaves out a shard has failed.
func (job *job) chargeCohort(ctx context.Context, ledger *client.Ledger, number int) error {
	key := job.formatKey(number)
	readOutcome := func(ctx context.Context) (*pomonav1.Outcome, error) { return job.readOutcome(ctx, number) }
	reserved, err := ledger.ReserveBudget(ctx, &pomonav1.ReserveBudgetRequest{
		Key: key, Patients: job.selectCohort(job.getCohortIndex(number)),
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: ledgerjob.NoiseMultiplier},
	})
	if err != nil {
		job.orphans.sampleTransaction(false, readOutcome)
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), job.definition.callTimeout)
	defer cancel()
	committed, err := ledger.CommitBudget(ctx, &pomonav1.CommitBudgetRequest{Key: key})
	commit := sentCommit{number: number, isCommitted: isCommitted(committed.GetTransaction())}
	if reserved.GetTransaction().GetAdmittedCount() != uint64(job.OperationSize) {
		commit.isPartial, commit.admittedSet = true, reserved.GetAdmittedPatientSet()
	}
	if err != nil {
		job.orphans.sampleTransaction(true, readOutcome)
	} else if commit.isPartial || !commit.isCommitted {
		err = errIncompleteCharge
	}
	job.mutex.Lock()
	defer job.mutex.Unlock()
	job.commits = append(job.commits, commit)
	return err
}

func isCommitted(outcome *pomonav1.Outcome) bool {
	return outcome.GetState() == pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED
}

func (job *job) readOutcome(ctx context.Context, number int) (*pomonav1.Outcome, error) {
	request := &pomonav1.GetTransactionRequest{Key: job.formatKey(number)}
	response, err := job.outcomeReader.GetTransaction(ctx, request)
	return response.GetTransaction(), err
}

// checkBalances runs after the last operation. It reads the outcome of each unacknowledged commit, and
// then compares the balance of each of the hospital's patients with the commits.
func (job *job) checkBalances(ctx context.Context) error {
	if err := job.accounts.WaitUntilSettled(ctx); err != nil {
		return err
	}
	if job.rounds != nil {
		var err error
		if job.commits, err = job.rounds.listChargedRounds(ctx); err != nil {
			return err
		}
	}
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReadCount)
	for index := range job.commits {
		if commit := &job.commits[index]; !commit.isCommitted {
			reads.Go(func() error {
				return transport.Retry(readCtx, transport.RetryPolicy{}, func(ctx context.Context) error {
					outcome, err := job.readOutcome(ctx, commit.number)
					commit.isCommitted = isCommitted(outcome)
					return err
				})
			})
		}
	}
	if err := reads.Wait(); err != nil {
		return fmt.Errorf("read the outcome of an unacknowledged commit: %w", err)
	}
	if err := job.countCharges(); err != nil {
		return err
	}
	return job.accounts.CheckBalances(ctx)
}

func (job *job) countCharges() error {
	chargeCounts, countsByCohort := job.accounts.ChargeCounts, map[int]uint32{}
	for _, commit := range job.commits {
		if !commit.isCommitted {
			continue
		}
		if !commit.isPartial {
			countsByCohort[job.getCohortIndex(commit.number)]++
			continue
		}
		admitted, err := patient.DecodeSet(commit.admittedSet)
		if err != nil {
			return fmt.Errorf("admitted_patient_set of operation %d: %w", commit.number, err)
		}
		job.visitCohort(job.getCohortIndex(commit.number), func(number int) {
			if admitted.Contains(job.accounts.Indexes[number]) {
				chargeCounts[number]++
			}
		})
	}
	for cohortIndex, count := range countsByCohort {
		job.visitCohort(cohortIndex, func(number int) { chargeCounts[number] += count })
	}
	return nil
}
