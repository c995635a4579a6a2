package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/client"
)

const transactionTimeout = 4 * time.Second

// analyst is the load of one sender of direct transactions.
type analyst struct {
	maxDelay        time.Duration
	maxPatientCount int
	drawPatient     func(*rand.Rand) uint32
}

// listAnalysts ends with analysts whose transactions often have no denial, and so take two commits, and with one
// whose transactions are on both sides of the limit of 1,000 patients for that.
func (run *run) listAnalysts() []analyst {
	return append(slices.Repeat([]analyst{{80 * time.Millisecond, 12, run.drawPatient}}, 2*hospitalCount),
		analyst{20 * time.Millisecond, 3, run.drawAnyPatient}, analyst{20 * time.Millisecond, 3, run.drawAnyPatient},
		analyst{time.Second, 3000, func(random *rand.Rand) uint32 { return drawElement(random, run.population.bulk) }})
}

// sendTransactions is one analyst, who also duplicates, abandons and replays requests.
func (run *run) sendTransactions(ctx context.Context, workerIndex int, load analyst) {
	random := run.newRandom(fmt.Sprint("transactions ", workerIndex))
	var reserved []*Transaction
	for sequence := 0; sleepFor(ctx, drawDuration(random, 0, load.maxDelay)); sequence++ {
		transaction := &Transaction{
			Key: fmt.Sprintf("analysis-%d-%d", workerIndex, sequence), Hospital: workerIndex % hospitalCount,
			ReserveMultiplier: 8 + 8*random.Float64(),
		}
		transaction.CommitMultiplier = transaction.ReserveMultiplier * drawElement(random, []float64{1, 1.5})
		for range 1 + random.IntN(load.maxPatientCount) {
			transaction.Named = append(transaction.Named, load.drawPatient(random))
		}
		slices.Sort(transaction.Named)
		transaction.Named = slices.Compact(transaction.Named)
		appendLocked(run, &run.record.Transactions, transaction)

		reply := run.retryCalls(ctx, random, transaction, callReserve)
		if reply.State != stateReserved {
			continue
		}
		for _, patient := range reply.Admitted {
			if random.IntN(8) == 0 {
				transaction.Uncharged = append(transaction.Uncharged, patient)
			}
		}
		reserved = append(reserved, transaction)
		switch random.IntN(10) {
		case 0: // abandoned
		case 1:
			run.retryCalls(ctx, random, transaction, callRelease)
		case 2:
			run.retryCalls(ctx, random, transaction, callCommit, callRelease)
		default:
			run.retryCalls(ctx, random, transaction, callCommit)
		}
		if random.IntN(3) == 0 {
			candidates := reserved[max(0, len(reserved)-drawElement(random, []int{60, len(reserved)})):]
			kind := drawElement(random, []string{callReserve, callCommit, callRelease, callConflict})
			run.retryCalls(ctx, random, drawElement(random, candidates), kind)
		}
	}
}

// retryCalls sends one call of each kind concurrently, sometimes twice, until one has a definite
// reply or four tries have failed. Some timeouts are so short that the result is unknown.
func (run *run) retryCalls(ctx context.Context, random *rand.Rand, transaction *Transaction, kinds ...string) Call {
	if random.IntN(5) == 0 {
		kinds = slices.Repeat(kinds, 2)
	}
	for range 4 {
		calls := make([]Call, len(kinds))
		var senders sync.WaitGroup
		for index, kind := range kinds {
			var ledger pomonav1connect.LedgerServiceClient = run.hospitals[transaction.Hospital]
			if random.IntN(2) == 0 {
				ledger = drawElement(random, run.hospitalNodes[transaction.Hospital])
			}
			timeout := drawDuration(random, 200*time.Millisecond, 2*time.Second)
			if random.IntN(8) == 0 {
				timeout /= 200
			}
			senders.Go(func() {
				callCtx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				call := Call{Kind: kind, Interval: Interval{Start: run.getTime()}}
				err := run.sendCall(callCtx, ledger, transaction, &call)
				call.End = run.getTime()
				if run.recordError(err) {
					call.Error = err.Error()
					if !client.IsRetryable(err) {
						call.Reason = client.GetErrorReason(err)
					}
				}
				calls[index] = call
			})
		}
		senders.Wait()
		appendLocked(run, &transaction.Calls, calls...)
		if index := slices.IndexFunc(calls, func(call Call) bool { return call.Error == "" || call.Reason != 0 }); index >= 0 {
			return calls[index]
		}
	}
	return Call{}
}

func (run *run) sendCall(ctx context.Context, ledger pomonav1connect.LedgerServiceClient, transaction *Transaction, call *Call) error {
	switch call.Kind {
	case callCommit:
		request := &pomonav1.CommitBudgetRequest{
			Key:       transaction.Key,
			Mechanism: &pomonav1.Mechanism{NoiseMultiplier: transaction.CommitMultiplier},
		}
		if len(transaction.Uncharged) > 0 {
			request.UnchargedPatients = client.SelectPatients(transaction.Uncharged)
		}
		response, err := ledger.CommitBudget(ctx, request)
		call.Outcome = convertOutcome(response.GetTransaction())
		return err
	case callRelease:
		response, err := ledger.ReleaseBudget(ctx, &pomonav1.ReleaseBudgetRequest{Key: transaction.Key})
		call.Outcome = convertOutcome(response.GetTransaction())
		return err
	}
	request := &pomonav1.ReserveBudgetRequest{
		Key: transaction.Key, Patients: client.SelectPatients(transaction.Named),
		Mechanism: &pomonav1.Mechanism{NoiseMultiplier: transaction.ReserveMultiplier}, Timeout: durationpb.New(transactionTimeout),
	}
	if len(transaction.Named)%2 == 0 {
		var tokens []client.Token
		for _, patient := range transaction.Named {
			tokens = append(tokens, run.population.tokens[patient])
		}
		request.Patients = client.SelectTokens(tokens)
	}
	if call.Kind == callConflict {
		request.Mechanism.NoiseMultiplier *= 2
	}
	response, err := ledger.ReserveBudget(ctx, request)
	if err != nil {
		return err
	}
	call.Outcome, call.UnavailableShards = convertOutcome(response.Transaction), response.UnavailableShards
	call.Admitted, err = client.DecodePatientSet(response.AdmittedPatientSet)
	return err
}
