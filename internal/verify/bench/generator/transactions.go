package generator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
)

const (
	// transactionTimeout is the ledger's maximum, which is the hardest case for ending an abandoned one.
	transactionTimeout     = 30 * time.Second
	transactionReplayDelay = 5 * time.Second
	transactionKeyPrefix   = "transaction-"
	// maxParallelPollCount bounds the polls of one decision group. They are no part of the workload,
	// and an outage of that group leaves tens of thousands of transactions to poll.
	maxParallelPollCount = 32
)

// HotPatient is a patient that transactions name.
type HotPatient struct {
	Token                 client.Token
	Position, LedgerIndex uint32
}

func (generator *Generator) listHotPatients(ledgerIndexes []uint32) []HotPatient {
	patients := make([]HotPatient, generator.Workload.HotPatientCount)
	for index := range patients {
		patients[index] = HotPatient{
			Token:       generator.tokens.GetToken(index),
			Position:    generator.enrollment.Positions[index],
			LedgerIndex: ledgerIndexes[index],
		}
	}
	return patients
}

// transaction is one direct transaction, owned by its goroutine.
type transaction struct {
	history.Transaction
	generator *Generator
	owner     *client.Ledger
	key       string
	// pollSemaphore belongs to the key's decision group.
	pollSemaphore chan struct{}
	// pollErr is the error of the last poll that ended before its context.
	pollErr error
	// requests holds each request sent so far, for a replay.
	requests []func(context.Context) (*pomonav1.Outcome, error)
}

func (generator *Generator) runTransactions(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	pollSemaphoresByGroup := make([]chan struct{}, generator.decisionGroupCount)
	for group := range pollSemaphoresByGroup {
		pollSemaphoresByGroup[group] = make(chan struct{}, maxParallelPollCount)
	}
	index := 0
	for plan := range population.PlanTransactions(generator.Workload) {
		if generator.sleepUntil(ctx, plan.ScheduledTime) != nil {
			return
		}
		started := &transaction{generator: generator, key: fmt.Sprint(generator.NamePrefix, transactionKeyPrefix, index)}
		started.Number = index
		started.owner = generator.transactionOwners[index%len(generator.transactionOwners)]
		started.pollSemaphore = pollSemaphoresByGroup[studyspec.GetDecisionGroup(started.key, len(pollSemaphoresByGroup))]
		index++
		running.Go(func() {
			started.runTransaction(ctx, plan)
			generator.mutex.Lock()
			defer generator.mutex.Unlock()
			generator.transactions = append(generator.transactions, started.Transaction)
		})
	}
}

func (transaction *transaction) runTransaction(ctx context.Context, plan population.TransactionPlan) {
	generator := transaction.generator
	generator.recordLag("transaction", plan.ScheduledTime)
	transaction.ScheduledTime = plan.ScheduledTime
	transaction.sendRequests(ctx, plan)
	transaction.FinishTime = generator.getTime()

	isReplayed := func() bool {
		return plan.IsReplayed || generator.hasFaultOnset(plan.ScheduledTime, transaction.FinishTime)
	}
	// The transactions' process learns of an onset late, so an overdue fault may have begun already.
	mayBeReplayed := generator.hasOverdueFault(transaction.FinishTime) || isReplayed()
	if mayBeReplayed && transport.Sleep(ctx, transactionReplayDelay) == nil && isReplayed() {
		for _, send := range transaction.requests {
			replayCtx, cancel := context.WithTimeout(ctx, history.ReadTimeout)
			if outcome, err := send(replayCtx); err == nil {
				// A reservation may show as undecided only while no decision has been acknowledged.
				if transaction.DecisionTime != 0 {
					transaction.Replay = new(convertOutcome(outcome))
				}
			}
			cancel()
		}
	}
	if transaction.IsAbandoned && generator.sleepUntil(ctx, plan.ScheduledTime+transactionTimeout) != nil {
		return
	}
	transaction.waitForDecision(ctx)
	if transaction.DecisionTime == 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		transaction.readFinalDecision(context.WithoutCancel(ctx))
	}
}

// readFinalDecision polls after the run. The audit log has every decision, but only this shows that a transaction is still
// undecided, was never opened, or is unreadable for its owner.
func (transaction *transaction) readFinalDecision(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	transaction.pollErr = nil
	if transaction.waitForDecision(ctx); transaction.DecisionTime == 0 && transaction.pollErr != nil {
		transaction.generator.addFailure("GetTransaction of %s fails after the run: %v", transaction.key, transaction.pollErr)
	}
}

// sendRequests reserves, and then commits, releases a reservation of nobody, or abandons.
func (transaction *transaction) sendRequests(ctx context.Context, plan population.TransactionPlan) {
	generator, ledger := transaction.generator, transaction.owner
	ctx, cancel := generator.setDeadline(ctx, plan.ScheduledTime+history.TransactionRetryTime)
	defer cancel()
	tokens := make([]client.Token, len(plan.PatientIndexes))
	for offset, patientIndex := range plan.PatientIndexes {
		tokens[offset] = generator.hotPatients[patientIndex].Token
		transaction.Named = append(transaction.Named, generator.hotPatients[patientIndex].Position)
	}
	reserved, err := sendRequest(ctx, transaction, ledger.ReserveBudget, &pomonav1.ReserveBudgetRequest{
		Key:       transaction.key,
		Patients:  client.SelectTokens(tokens),
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: 1 / math.Sqrt(2*generator.Workload.DirectTransactions.Cost)},
		Timeout:   durationpb.New(transactionTimeout),
	})
	if generator.countError("ReserveBudget", err) {
		return
	}
	transaction.ReserveTime = generator.getTime()
	admitted, err := client.DecodePatientSet(reserved.GetAdmittedPatientSet())
	for _, ledgerIndex := range admitted {
		index := slices.IndexFunc(plan.PatientIndexes,
			func(patientIndex int) bool { return generator.hotPatients[patientIndex].LedgerIndex == ledgerIndex })
		if index < 0 {
			err = fmt.Errorf("ledger index %#x was not named", ledgerIndex)
			break
		}
		transaction.Admitted = append(transaction.Admitted, transaction.Named[index])
	}
	switch {
	case err != nil:
		generator.addFailure("%s: admitted_patient_set: %v", transaction.key, err)
	case transaction.DecisionTime != 0:
	case len(admitted) == 0:
		_, err = sendRequest(ctx, transaction, ledger.ReleaseBudget, &pomonav1.ReleaseBudgetRequest{Key: transaction.key})
		generator.countError("ReleaseBudget", err)
	case plan.IsAbandoned:
		transaction.IsAbandoned = true
	default:
		transaction.IsCommitSent = true
		_, err = sendRequest(ctx, transaction, ledger.CommitBudget, &pomonav1.CommitBudgetRequest{Key: transaction.key})
		generator.countError("CommitBudget", err)
	}
}

// sendRequest sends request with retries, and keeps it for a replay.
func sendRequest[Request any, Response outcomeResponse](
	ctx context.Context, transaction *transaction, call func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	call = recordOutcomes(transaction, call)
	transaction.requests = append(transaction.requests, func(ctx context.Context) (*pomonav1.Outcome, error) {
		response, err := call(ctx, request)
		return response.GetTransaction(), err
	})
	return callWithRetry(ctx, call, request)
}

type outcomeResponse interface{ GetTransaction() *pomonav1.Outcome }

// recordOutcomes returns call, extended to record the outcome in each response.
func recordOutcomes[Request any, Response outcomeResponse](
	transaction *transaction, call func(context.Context, Request) (Response, error),
) func(context.Context, Request) (Response, error) {
	return func(ctx context.Context, request Request) (Response, error) {
		generator := transaction.generator
		sendTime := generator.getTime()
		response, err := call(ctx, request)
		message := response.GetTransaction()
		switch outcome := convertOutcome(message); {
		case message == nil:
		case !outcome.IsDecided():
			transaction.UndecidedTime, transaction.OpenTime = sendTime, generator.getOpenTime(message)
		case transaction.DecisionTime == 0:
			transaction.DecisionTime, transaction.Decision = generator.getTime(), outcome
		}
		return response, err
	}
}

// waitForDecision polls a transaction whose end its owner did not see.
func (transaction *transaction) waitForDecision(ctx context.Context) {
	for transaction.DecisionTime == 0 {
		transaction.pollSemaphore <- struct{}{}
		_, err := callOnce(ctx, recordOutcomes(transaction, transaction.owner.GetTransaction), &pomonav1.GetTransactionRequest{Key: transaction.key})
		<-transaction.pollSemaphore
		if isNotFound(err) {
			transaction.DecisionTime = transaction.generator.getTime()
		}
		if transaction.DecisionTime != 0 || ctx.Err() != nil {
			return
		}
		transaction.pollErr = err
		_ = transport.Sleep(ctx, retryDelay) // The next iteration tests ctx.
	}
}
