package ledgerjob

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/bench/draw"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// hotKeyLoad is JobHotKeys. A transaction names one random patient from each of
// CohortSize equal blocks of the population.
type hotKeyLoad struct {
	options  Options
	config   client.Config
	patients *Accounts
	// transactionCount numbers the transactions. The number determines the patients.
	transactionCount atomic.Int64
}

// visitPatients calls visit with the number of each patient of a transaction, in ascending order.
func (load *hotKeyLoad) visitPatients(transaction int, visit func(number int)) {
	seed := draw.NewValue(load.options.Seed, "ledger hot keys").Derive(transaction)
	VisitCohort(seed, load.options.PatientCount, load.options.CohortSize, visit)
}

func (load *hotKeyLoad) sendTransactions(ctx context.Context, latencies history.Histogram) error {
	ledgers := make([]*client.Ledger, load.options.ClientCount)
	for index := range ledgers {
		var err error
		if ledgers[index], err = client.NewLedger(load.config); err != nil {
			return err
		}
		defer ledgers[index].Close()
	}
	endTime := time.Now().Add(load.options.Duration)
	running, ctx := errgroup.WithContext(ctx)
	for caller := range load.options.CallerCount {
		running.Go(func() error { return load.runCaller(ctx, ledgers[caller%len(ledgers)], endTime, latencies) })
	}
	return running.Wait()
}

func (load *hotKeyLoad) runCaller(ctx context.Context, ledger *client.Ledger, endTime time.Time, latencies history.Histogram) error {
	// A context for each caller keeps the calls from contending for one parent's mutex.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var indexes []client.PatientIndex
	for beginTime := time.Now(); beginTime.Before(endTime); beginTime = time.Now() {
		transaction := int(load.transactionCount.Add(1) - 1)
		indexes = indexes[:0]
		load.visitPatients(transaction, func(number int) { indexes = append(indexes, load.patients.Indexes[number]) })
		// Real keys arrive in no order, which is the costlier case for the ledger's index of keys.
		key := fmt.Sprintf("%016x", draw.NewValue(load.options.Seed, "ledger keys").Derive(transaction))
		_, committed, err := chargePatients(ctx, ledger, key, client.SelectPatients(indexes), nil)
		if err != nil {
			return err
		}
		latencies.AddSample(time.Since(beginTime))
		if committed.ChargedCount != uint64(len(indexes)) {
			load.patients.AddViolation("transaction %s has charged_count %d, expected %d", key, committed.ChargedCount, len(indexes))
		}
	}
	return nil
}

func (load *hotKeyLoad) checkAnswers() (transactionCount, chargeCount int) {
	transactionCount = int(load.transactionCount.Load())
	for transaction := range transactionCount {
		load.visitPatients(transaction, func(number int) { load.patients.ChargeCounts[number]++ })
	}
	return transactionCount, transactionCount * load.options.CohortSize
}
