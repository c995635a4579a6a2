// Package historyjob ages a local ledger through its public calls, and measures at each age what must not grow with
// the history.
package historyjob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// These are the pass criteria.
const (
	maxGrowth                = 1.25
	maxLookupSeconds         = 2
	maxBytesPerTransaction   = 150
	minAuditRecordsPerSecond = 750_000
	// noiseSeconds is a difference that says nothing about growth. An election alone varies by more.
	noiseSeconds = 0.25
)

// Options size a run.
type Options struct {
	// TransactionCounts are the ages at which the ledger is measured, ascending.
	TransactionCounts    []int  `json:"transaction_counts"`
	TransactionsPerRound int    `json:"transactions_per_round"`
	WindowRecords        int64  `json:"window_records"`
	PatientCount         int    `json:"patient_count"`
	StudyCount           int    `json:"study_count"`
	CallerCount          int    `json:"caller_count"`
	Seed                 uint64 `json:"seed"`
}

func (options Options) validate() error {
	if len(options.TransactionCounts) == 0 || !slices.IsSorted(options.TransactionCounts) || int64(options.TransactionCounts[0]) < 2*options.WindowRecords {
		return fmt.Errorf("--transactions is %v, expected ascending counts of at least twice --window", options.TransactionCounts)
	}
	if min(options.TransactionsPerRound, int(options.WindowRecords), options.StudyCount, options.CallerCount) < 1 || options.PatientCount < minPatientCount {
		return fmt.Errorf("the options are %+v, expected positive counts and at least %d patients", options, minPatientCount)
	}
	return nil
}

// Age has the figures of one size of the history. A node's figures are the mean of the nodes.
type Age struct {
	TransactionCount      int     `json:"transaction_count"`
	RoundCount            int     `json:"round_count"`
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	DiskBytes             float64 `json:"node_disk_bytes"`
	MemoryBytes           float64 `json:"node_memory_bytes"`
	RestartSeconds        float64 `json:"restart_seconds"`
	RebuildSeconds        float64 `json:"rebuild_seconds"`
	// SnapshotSeconds is an incremental backup, which exports every group as the archive's snapshots do.
	SnapshotSeconds       float64 `json:"snapshot_seconds"`
	RepeatedAuditSeconds  float64 `json:"repeated_audit_seconds"`
	AuditRecordsPerSecond float64 `json:"first_audit_records_per_second"`
	HotStatementSeconds   float64 `json:"hot_statement_seconds"`
	RareStatementSeconds  float64 `json:"rare_statement_seconds"`
	// The hot patient's is the first page of the access report, and the rare patient's the whole report.
	HotAccessSeconds  float64 `json:"hot_access_seconds"`
	RareAccessSeconds float64 `json:"rare_access_seconds"`
	// ArchiveBytesPerTransaction includes the indexes and the rounds' records, in one location.
	ArchiveBytesPerTransaction float64 `json:"archive_bytes_per_transaction"`
}

// Report is the result of a run. A wrong answer of the ledger is an error instead.
type Report struct {
	Options  Options  `json:"options"`
	Ages     []Age    `json:"ages"`
	Failures []string `json:"failures"`
	Passed   bool     `json:"passed"`
}

// figure is one row of the report.
type figure struct {
	name string
	get  func(Age) float64
	// isMet takes the figure of the first age and of any.
	isMet func(first, value float64) bool
}

func isFlat(first, value float64) bool     { return value < first*maxGrowth }
func isFlatTime(first, value float64) bool { return isFlat(first, value) || value < first+noiseSeconds }
func isQuick(_, value float64) bool        { return value < maxLookupSeconds }

var figures = []figure{
	{"Transactions", func(age Age) float64 { return float64(age.TransactionCount) }, nil},
	{"Rounds", func(age Age) float64 { return float64(age.RoundCount) }, nil},
	{"Ageing, transactions/s", func(age Age) float64 { return age.TransactionsPerSecond }, nil},
	{"A node's disk, MB", func(age Age) float64 { return age.DiskBytes / 1e6 }, isFlat},
	{"A node's memory, MB", func(age Age) float64 { return age.MemoryBytes / 1e6 }, isFlat},
	{"Restart, s", func(age Age) float64 { return age.RestartSeconds }, isFlatTime},
	{"Rebuilding an empty disk, s", func(age Age) float64 { return age.RebuildSeconds }, isFlatTime},
	{"Snapshot, s", func(age Age) float64 { return age.SnapshotSeconds }, isFlatTime},
	{"Repeated audit verify, s", func(age Age) float64 { return age.RepeatedAuditSeconds }, isFlatTime},
	{"Hot patient's statement, s", func(age Age) float64 { return age.HotStatementSeconds }, isQuick},
	{"Rare patient's statement, s", func(age Age) float64 { return age.RareStatementSeconds }, isQuick},
	{"Hot patient's access report, s", func(age Age) float64 { return age.HotAccessSeconds }, isQuick},
	{"Rare patient's access report, s", func(age Age) float64 { return age.RareAccessSeconds }, isQuick},
	{
		"Archive bytes a transaction", func(age Age) float64 { return age.ArchiveBytesPerTransaction },
		func(_, value float64) bool { return value < maxBytesPerTransaction },
	},
	{
		"First audit verify, records/s", func(age Age) float64 { return age.AuditRecordsPerSecond },
		func(_, value float64) bool { return value >= minAuditRecordsPerSecond },
	},
}

func (report *Report) judgeFigures() {
	report.Failures = []string{}
	for _, row := range figures {
		if row.isMet != nil && slices.ContainsFunc(report.Ages, func(age Age) bool { return !row.isMet(row.get(report.Ages[0]), row.get(age)) }) {
			report.Failures = append(report.Failures, row.name)
		}
	}
	report.Passed = len(report.Failures) == 0
}

func (report *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range figures {
		fmt.Fprint(table, row.name)
		for _, age := range report.Ages {
			fmt.Fprintf(table, "\t%s", strings.TrimSuffix(fmt.Sprintf("%.2f", row.get(age)), ".00"))
		}
		if slices.Contains(report.Failures, row.name) {
			fmt.Fprint(table, "\tFAILED")
		}
		fmt.Fprintln(table)
	}
	_ = table.Flush() // A strings.Builder never fails.
	return text.String()
}

// Run starts a cluster without aggregators in clusterOptions.Directory. Unless they name others, it has two locations there.
func Run(ctx context.Context, clusterOptions localcluster.Options, options Options, logger *slog.Logger) (_ *Report, err error) {
	directory, err := filepath.Abs(clusterOptions.Directory)
	if err = cmp.Or(options.validate(), err); err != nil {
		return nil, err
	}
	if len(clusterOptions.ArchiveLocations) == 0 {
		clusterOptions.ArchiveLocations = []string{filepath.Join(directory, "archive-1"), filepath.Join(directory, "archive-2")}
	}
	clusterOptions.Topology.AggregatorCount = localcluster.NoAggregators
	// At this rate, the default interval would leave most of the run's log in the archive.
	clusterOptions.WindowRecords, clusterOptions.WindowMinAgeS, clusterOptions.SnapshotIntervalS = options.WindowRecords, 1, 60
	cluster, err := localcluster.Open(clusterOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	run := &job{Options: options, cluster: cluster, clusterOptions: clusterOptions}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer run.closeClients()
	if err := run.setUp(ctx); err != nil {
		return nil, err
	}
	report := &Report{Options: options}
	for _, count := range options.TransactionCounts {
		logger.Info("ageing the ledger", "transactions", count)
		age, err := run.measureAge(ctx, count)
		if err != nil {
			return nil, fmt.Errorf("at %d transactions: %w", count, err)
		}
		logger.Info("measured", "figures", fmt.Sprintf("%+v", age))
		report.Ages = append(report.Ages, age)
	}
	report.judgeFigures()
	return report, nil
}
