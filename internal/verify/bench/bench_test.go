package bench

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestMain(m *testing.M) {
	RunSubprocessIfRequested()
	os.Exit(m.Run())
}

// tinyWorkload has dropouts, stragglers and exhausted patients.
const tinyWorkload = `{
	"seed": 1, "core_count": null, "duration_s": 12, "patient_count": 1000, "hospital_count": 8,
	"hospital_zipf_exponent": 0, "multi_hospital_fraction": 0.2, "hot_patient_count": 50, "patient_id_layout": "by_hospital",
	"allowance_classes": [[0.05, 0, 0, 0], [0.65, 1, 0, 0.5], [0.3, 0.3, 0.28, 0.3]],
	"model_groups": [{"model_count": 1, "cohort_size": 400, "cohort_churn": 0.2, "client_count": 12,
		"parameter_count": 300, "period_s": 6, "noise_multiplier": 8, "sampling_rate": 0.9}],
	"client_dropout_rate": 0.15, "hospital_dropout_rate": 0, "straggler_fraction": 0.05, "start_spread": 0,
	"direct_transactions": [5, 4, 0.002, 0], "faults": [],
	"pass_criteria": {"min_on_time_fraction": null, "min_fault_on_time_fraction": null, "min_admission_fraction": null,
		"max_p99_overhead_s": null, "max_direct_p99_ms": null}
}`

// The test asserts safety only. On a slow machine rounds may be late or refused, so it doubles the
// period until a run has released one.
func TestRunRecordsSafeHistory(t *testing.T) {
	t.Run("direct", func(t *testing.T) { testSafeHistory(t, localcluster.Topology{}) })
	t.Run("relays", func(t *testing.T) { testSafeHistory(t, localcluster.Topology{RelaysPerHospital: 1}) })
}

func testSafeHistory(t *testing.T, topology localcluster.Topology) {
	t.Parallel()
	definition, err := workload.Parse([]byte(tinyWorkload))
	if err != nil {
		t.Fatal(err)
	}
	for range 3 {
		logger := slog.New(slog.NewTextHandler(t.Output(), nil))
		record, err := Run(
			t.Context(),
			Options{
				Workload:   definition,
				BinaryPath: clustertest.BuildBinary(t),
				Directory:  t.TempDir(),
				Topology:   topology,
				Logger:     logger,
			},
		)
		if err != nil {
			t.Fatal(err)
		}
		if violations := checker.Check(definition, record).Violations; len(violations) > 0 {
			t.Fatalf("violations %v, expected none", violations)
		}
		if expectedCount := len(slices.Collect(population.PlanTransactions(definition))); len(record.Transactions) != expectedCount {
			t.Errorf("the history has %d transactions, expected %d", len(record.Transactions), expectedCount)
		}
		for _, transaction := range record.Transactions {
			if transaction.Decision.IsDecided() && (transaction.LoggedTime == 0 || transaction.UndecidedTime > transaction.DecisionTime) {
				t.Errorf("the transaction is %+v, expected the audit log to have its decision from DecisionTime on", transaction)
			}
		}
		if counts := record.Usage.LedgerCounts; counts.LogEntryCount == 0 || counts.SyncCount == 0 || counts.PeerMessageCount == 0 {
			t.Errorf("LedgerCounts is %+v, expected positive counts", counts)
		}
		attempts := record.Models[0].Attempts
		if index := slices.IndexFunc(attempts, func(attempt history.Attempt) bool { return attempt.IsCharged() }); index >= 0 {
			requireCompleteBreakdown(t, definition, record)
			// The clean result must depend on what was recorded.
			attempts[index].Sum[0]++
			if len(checker.Check(definition, record).Violations) == 0 {
				t.Error("a changed sum has no violation")
			}
			return
		}
		definition.Duration *= 2
		definition.ModelGroups[0].Period *= 2
	}
	t.Error("no run released a round")
}

func requireCompleteBreakdown(t *testing.T, definition *workload.Workload, record *history.History) {
	var text strings.Builder
	built := breakdown.Build(definition, record, breakdown.ListTimelines(record, population.ListModels(definition)))
	testutil.RequireNoError(t, built.WriteMarkdown(&text))
	for _, expected := range []string{"| Clients: uploaded |", "| unmask |", "| ledger |", "| generator |", "| ledger GetModel |"} {
		if !strings.Contains(text.String(), expected) {
			t.Errorf("the breakdown is\n%s\nexpected a row with %q", &text, expected)
		}
	}
}

func TestRunReplaysTransactionsInFlightAtFault(t *testing.T) {
	t.Parallel()
	definition, err := workload.Parse([]byte(strings.Replace(tinyWorkload,
		`[5, 4, 0.002, 0], "faults": []`, `[300, 4, 0.00002, 0], "faults": [[2, "trustee:0", "pause", 1, "time"]]`, 1)))
	testutil.RequireNoError(t, err)
	definition.Duration = 6
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	record, err := Run(t.Context(),
		Options{Workload: definition, BinaryPath: clustertest.BuildBinary(t), Directory: t.TempDir(), Logger: logger})
	testutil.RequireNoError(t, err)

	plans, replayedCount := slices.Collect(population.PlanTransactions(definition)), 0
	for index, transaction := range record.Transactions {
		if transaction.Replay == nil || plans[index].IsReplayed {
			continue
		}
		if replayedCount++; !record.Faults[0].HasOnsetDuring(transaction.ScheduledTime, transaction.FinishTime) {
			t.Errorf("transaction %d was replayed, but was not in flight at the onset %v", index, record.Faults[0].Onset)
		}
	}
	if replayedCount == 0 {
		t.Error("no transaction was replayed because of the fault")
	}
}

// The test asserts safety, and the lower bound on latency that the sites' delay sets.
func TestRunDelaysTrafficBetweenSites(t *testing.T) {
	t.Parallel()
	definition, err := workload.Parse([]byte(strings.Replace(tinyWorkload, `"faults": []`,
		`"sites": [3, 60], "faults": [[1, "site:1", "reboot", 1, "time"], [4, "link:0-2", "flap", 1, "time"]]`, 1)))
	testutil.RequireNoError(t, err)
	definition.Duration = 6
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	record, err := Run(t.Context(),
		Options{Workload: definition, BinaryPath: clustertest.BuildBinary(t), Directory: t.TempDir(), Logger: logger})
	testutil.RequireNoError(t, err)
	if violations := checker.Check(definition, record).Violations; len(violations) > 0 {
		t.Errorf("violations %v, expected none", violations)
	}
	// Each site has one of the three replicas, so every commit crosses between two.
	for index, transaction := range record.Transactions {
		if latency := transaction.FinishTime - transaction.ScheduledTime; latency < 2*definition.Sites.GetOneWayDelay() {
			t.Errorf("transaction %d took %v, expected at least one round trip", index, latency)
		}
	}
}
