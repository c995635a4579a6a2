// Package ledgerjob measures the ledger alone, through its public API.
//
// A job enrolls its own patients, whose tokens and transaction keys derive from
// its seed, and afterwards checks each of their balances against its own count
// of charges. Jobs with different seeds can therefore share one cluster.
package ledgerjob

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// The names of the jobs.
const (
	// JobRounds charges large cohorts from closed-loop callers.
	JobRounds = "rounds"
	// JobHotKeys runs small transactions from closed-loop callers.
	JobHotKeys = "hot-keys"
)

// Options define a job. Each job ignores the fields of the other.
type Options struct {
	Job          string `json:"job"`
	Seed         uint64 `json:"seed"`
	PatientCount int    `json:"patient_count"`
	// CohortSize is the number of patients in a transaction: its mean for
	// JobRounds, and exact for JobHotKeys.
	CohortSize int `json:"cohort_size"`
	// CallerCount is the number of transactions in progress.
	CallerCount int `json:"caller_count"`
	// RoundCount is for JobRounds.
	RoundCount int `json:"round_count,omitempty"`
	// ClientCount and Duration are for JobHotKeys. The callers share
	// the clients, of which each has its own connections.
	ClientCount int           `json:"client_count,omitempty"`
	Duration    time.Duration `json:"-"`
	// FinalGroupCount, unless it is zero, is the count to which [RunLocally] first raises the decision groups.
	FinalGroupCount int `json:"final_group_count,omitempty"`
	// Hospital, if set, is the hospital for which the patients are enrolled.
	Hospital string `json:"-"`
}

// Validate names the first field that is out of range.
func (options Options) Validate() error {
	switch isHotKeys := options.Job == JobHotKeys; {
	case options.Job != JobRounds && !isHotKeys:
		return fmt.Errorf("job is %q, expected %s or %s", options.Job, JobRounds, JobHotKeys)
	case options.CohortSize < 1 || options.CohortSize > options.PatientCount:
		return fmt.Errorf("cohort size is %d, expected 1 to the patient count, %d", options.CohortSize, options.PatientCount)
	case !isHotKeys && options.RoundCount < 1:
		return fmt.Errorf("round count is %d, expected at least 1", options.RoundCount)
	case options.CallerCount < 1:
		return fmt.Errorf("caller count is %d, expected at least 1", options.CallerCount)
	case isHotKeys && options.ClientCount < 1:
		return fmt.Errorf("client count is %d, expected at least 1", options.ClientCount)
	case isHotKeys && options.Duration <= 0:
		return fmt.Errorf("duration is %v, expected more than 0", options.Duration)
	}
	return nil
}

// Target is the cluster that a job drives.
type Target struct {
	// Config must have the operator's certificate.
	Config client.Config
	// ListCPUTimes returns the CPU time of each ledger node. It is nil if they run elsewhere.
	ListCPUTimes func() []time.Duration
	// StartTime, if set, is when the timed part begins, so that jobs on several machines overlap.
	StartTime time.Time
	Logger    *slog.Logger
}

// Report is the result of a job. One charge is one patient's reservation and its commit or release.
type Report struct {
	Options
	Passed     bool     `json:"passed"`
	Violations []string `json:"violations"`
	// ElapsedSeconds lasts from the first reservation until every shard has settled the last.
	ElapsedSeconds        float64 `json:"elapsed_s"`
	ChargesPerSecond      float64 `json:"charges_per_s"`
	TransactionsPerSecond float64 `json:"transactions_per_s"`
	// The latencies cover a reservation and its commit.
	P50Milliseconds   float64 `json:"p50_ms"`
	P99Milliseconds   float64 `json:"p99_ms"`
	ServiceCPUSeconds float64 `json:"service_cpu_s"`
	// NodeCPUSeconds divides ServiceCPUSeconds among the nodes of a local cluster.
	NodeCPUSeconds    []float64 `json:"node_cpu_s,omitempty"`
	EnrollmentSeconds float64   `json:"enrollment_s"`
	// RestartSeconds lasts from the kill of a node until all of its replicas have caught up.
	RestartSeconds         float64 `json:"restart_s"`
	PeakServiceMemoryBytes uint64  `json:"peak_service_memory_bytes"`
	DiskBytesWritten       uint64  `json:"disk_bytes_written"`
}

// load is the transactions of one job.
type load interface {
	// sendTransactions is the timed part.
	sendTransactions(ctx context.Context, latencies history.Histogram) error
	// checkAnswers also completes the charge counts of the accounts.
	checkAnswers() (transactionCount, chargeCount int)
}

// Run enrolls the patients, runs the job and checks every balance. A wrong answer
// is a violation in the report, and a failed call is an error.
func Run(ctx context.Context, target Target, options Options) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	ledger, err := client.NewLedger(target.Config)
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	report := &Report{Options: options}
	beginTime := time.Now()
	patients, err := EnrollPatients(ctx, ledger, options)
	if err != nil {
		return nil, fmt.Errorf("enroll the patients: %w", err)
	}
	report.EnrollmentSeconds = time.Since(beginTime).Seconds()
	target.Logger.Info("enrolled", "patients", options.PatientCount, "duration", time.Since(beginTime).Round(time.Millisecond))

	var transactions load = &hotKeyLoad{options: options, config: target.Config, patients: patients}
	if options.Job == JobRounds {
		transactions = drawRounds(options, ledger, patients)
	}
	listCPUTimes := target.ListCPUTimes
	if listCPUTimes == nil {
		listCPUTimes = func() []time.Duration { return nil }
	}
	if !target.StartTime.IsZero() {
		if delay := time.Until(target.StartTime); delay < 0 {
			return nil, fmt.Errorf("enrollment ended %v after the start time, expected before it", -delay)
		}
		if err := transport.Sleep(ctx, time.Until(target.StartTime)); err != nil {
			return nil, err
		}
	}
	target.Logger.Info("running", "job", options.Job)
	latencies := history.NewHistogram()
	beginTime, beginCPUTimes := time.Now(), listCPUTimes()
	if err := transactions.sendTransactions(ctx, latencies); err != nil {
		return nil, err
	}
	if err := patients.WaitUntilSettled(ctx); err != nil {
		return nil, err
	}
	report.ElapsedSeconds = time.Since(beginTime).Seconds()
	for index, cpuTime := range listCPUTimes() {
		report.NodeCPUSeconds = append(report.NodeCPUSeconds, (cpuTime - beginCPUTimes[index]).Seconds())
		report.ServiceCPUSeconds += report.NodeCPUSeconds[index]
	}

	transactionCount, chargeCount := transactions.checkAnswers()
	report.TransactionsPerSecond = float64(transactionCount) / report.ElapsedSeconds
	report.ChargesPerSecond = float64(chargeCount) / report.ElapsedSeconds
	report.P50Milliseconds, report.P99Milliseconds = 1000*latencies.GetQuantile(0.5).Seconds(), 1000*latencies.GetQuantile(0.99).Seconds()
	if err := patients.CheckBalances(ctx); err != nil {
		return nil, fmt.Errorf("read the balances: %w", err)
	}
	report.Violations, report.Passed = patients.Violations, len(patients.Violations) == 0
	return report, nil
}

// String returns a summary of a few lines.
func (report *Report) String() string {
	summary := fmt.Sprintf(
		"enrollment %.1f s, restart %.2f s, peak memory %d MiB, disk writes %d MiB\n"+
			"%s: passed %t, %.0f charges/s, %.1f transactions/s, p50 %.2f ms, p99 %.2f ms, %.2f service CPU s in %.2f s\n",
		report.EnrollmentSeconds,
		report.RestartSeconds,
		report.PeakServiceMemoryBytes>>20,
		report.DiskBytesWritten>>20,
		report.Job,
		report.Passed,
		report.ChargesPerSecond,
		report.TransactionsPerSecond,
		report.P50Milliseconds,
		report.P99Milliseconds,
		report.ServiceCPUSeconds,
		report.ElapsedSeconds,
	)
	for _, violation := range report.Violations {
		summary += "violation: " + violation + "\n"
	}
	return summary
}
