package generator

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// A generator that has both clients and transactions runs the transactions in a child process, so that
// their latency includes neither the clients' garbage collections nor the wait behind their goroutines.

const (
	transactionProcessName = "transactions"
	transactionHeapBytes   = 256 << 20
	// exchangeInterval must be far below transactionReplayDelay, by which the child must know of a fault.
	exchangeInterval = 100 * time.Millisecond
)

// ServeTransactionsIfRequested does not return if a Generator started this process.
func ServeTransactionsIfRequested() {
	subprocess.ServeIfRequested(transactionProcessName, func() any {
		memory.ReserveHeap(transactionHeapBytes)
		return new(transactionService)
	})
}

// TransactionJob is what the child needs to run a workload's transactions.
type TransactionJob struct {
	WorkloadJSON, ManifestJSON []byte
	Owners                     []OwnerCredential
	LedgerAddresses            []string
	HotPatients                []HotPatient
	StartTime                  time.Time
	Deadline                   time.Duration
	LogLevel                   slog.Level
}

// TransactionProgress is what the child has recorded since its last response.
type TransactionProgress struct {
	// Record has the SchedulingLag only once IsFinished is set.
	Record     history.History
	IsFinished bool
}

// submitTransactionJob makes the child run the transactions from time zero on.
func (generator *Generator) submitTransactionJob(ctx context.Context) error {
	owners, err := generator.issueOwnerCredentials()
	if err != nil {
		return err
	}
	job := TransactionJob{
		ManifestJSON:    generator.Deployment.GetManifest().EncodeJSON(),
		Owners:          owners,
		LedgerAddresses: generator.LedgerAddresses,
		HotPatients:     generator.hotPatients,
		StartTime:       generator.startTime,
		Deadline:        generator.getDrainDeadline(),
	}
	if generator.Logger.Enabled(ctx, slog.LevelDebug) {
		job.LogLevel = slog.LevelDebug
	}
	if job.WorkloadJSON, err = json.Marshal(generator.Workload); err != nil {
		return err
	}
	return generator.transactionProcess.CallMethod("StartJob", job, nil)
}

// collectTransactions sends the child the faults and receives its records, until it has finished or ctx ends.
func (generator *Generator) collectTransactions(ctx context.Context) {
	for transport.Sleep(ctx, exchangeInterval) == nil {
		var progress TransactionProgress
		if err := generator.transactionProcess.CallMethod("ExchangeProgress", generator.Faults.ListFaults(), &progress); err != nil {
			generator.addFailure("%v", err)
			return
		}
		if generator.addRecord(&progress.Record); progress.IsFinished {
			return
		}
	}
}

func (generator *Generator) addRecord(record *history.History) {
	generator.schedulingLag.AddCounts(record.SchedulingLag)
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	generator.transactions = append(generator.transactions, record.Transactions...)
	generator.failures = append(generator.failures, record.Failures...)
	for name, count := range record.RequestErrorCounts {
		generator.errorCounts[name] += count
	}
}

// GetSubprocessCPUTime returns the CPU time of the transactions' process, or 0 if it is not running.
func (generator *Generator) GetSubprocessCPUTime() time.Duration {
	cpuTime, _ := generator.transactionProcess.GetCPUTime() // collectTransactions reports an exited child.
	return cpuTime
}

// transactionService is the child's side. Its generator has only the fields that transactions use.
type transactionService struct {
	generator  *Generator
	isFinished atomic.Bool
}

func (service *transactionService) StartJob(job TransactionJob, _ *bool) error {
	definition, err := workload.Parse(job.WorkloadJSON)
	if err != nil {
		return err
	}
	deployment, err := client.ParseDeployment(job.ManifestJSON)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: job.LogLevel}))
	generator := &Generator{
		Options: Options{
			Workload: definition, LedgerAddresses: job.LedgerAddresses,
			Faults: history.NewFaultLog(len(definition.Faults)), Logger: logger,
		},
		clientDeployment: deployment,
		hotPatients:      job.HotPatients,
		startTime:        addMonotonicReading(job.StartTime),
		schedulingLag:    history.NewHistogram(),
		errorCounts:      map[string]int{},
	}
	if err := generator.addTransactionOwners(job.Owners); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	layouts := make([]*pomonav1.GetLayoutResponse, len(job.Owners))
	var connecting errgroup.Group
	for index, owner := range generator.transactionOwners {
		connecting.Go(func() (err error) {
			layouts[index], err = callWithRetry(ctx, owner.GetLayout, &pomonav1.GetLayoutRequest{})
			return err
		})
	}
	if err := connecting.Wait(); err != nil {
		return err
	}
	service.generator, generator.decisionGroupCount = generator, int(layouts[0].GetDecisionGroupCount())
	go func() {
		defer service.isFinished.Store(true)
		ctx, cancel := service.generator.setDeadline(context.Background(), job.Deadline)
		defer cancel()
		service.generator.runTransactions(ctx)
	}()
	return nil
}

func (service *transactionService) ExchangeProgress(faults []history.Fault, progress *TransactionProgress) error {
	generator, record := service.generator, &progress.Record
	for index, fault := range faults {
		if fault.HasFired {
			generator.Faults.RecordFault(index, fault.Onset, fault.End)
		}
	}
	if progress.IsFinished = service.isFinished.Load(); progress.IsFinished {
		record.SchedulingLag = generator.schedulingLag
	}
	generator.mutex.Lock()
	defer generator.mutex.Unlock()
	record.Transactions, record.Failures, record.RequestErrorCounts = generator.transactions, generator.failures, generator.errorCounts
	generator.transactions, generator.failures, generator.errorCounts = nil, nil, map[string]int{}
	return nil
}
