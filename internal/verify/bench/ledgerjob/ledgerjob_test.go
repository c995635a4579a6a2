package ledgerjob

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
)

func TestValidateNamesTheField(t *testing.T) {
	for expected, options := range map[string]Options{
		`job is "x"`:        {Job: "x"},
		"cohort size is 11": {Job: JobRounds, PatientCount: 10, CohortSize: 11},
		"round count is 0":  {Job: JobRounds, PatientCount: 10, CohortSize: 10},
		"caller count is 0": {Job: JobRounds, PatientCount: 10, CohortSize: 10, RoundCount: 1},
		"client count is 0": {Job: JobHotKeys, PatientCount: 10, CohortSize: 1, CallerCount: 1},
		"duration is 0s":    {Job: JobHotKeys, PatientCount: 10, CohortSize: 1, CallerCount: 1, ClientCount: 1},
	} {
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestJobsCheckEveryBalance(t *testing.T) {
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	clusterOptions := localcluster.Options{Directory: t.TempDir(), BinaryPath: clustertest.BuildBinary(t)}
	rounds := Options{Job: JobRounds, Seed: 1, PatientCount: 40_000, CohortSize: 25_000, RoundCount: 3, CallerCount: 2}
	report, err := RunLocally(t.Context(), clusterOptions, rounds, logger)
	if err != nil || !report.Passed || report.ChargesPerSecond == 0 || report.RestartSeconds == 0 {
		t.Fatalf("report is %v with error %v, expected a pass with charges and a restart", report, err)
	}

	// A second job shares the cluster with the first one's patients.
	cluster, err := localcluster.Open(clusterOptions)
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if err := cluster.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	config, err := client.LoadConfig(cluster.GetAdminConfigPath())
	if err != nil {
		t.Fatal(err)
	}
	hotKeys := Options{
		Job:          JobHotKeys,
		Seed:         2,
		PatientCount: 200,
		CohortSize:   10,
		CallerCount:  4,
		ClientCount:  2,
		Duration:     300 * time.Millisecond,
	}
	if report, err = Run(t.Context(), Target{Config: config, Logger: logger}, hotKeys); err != nil || !report.Passed ||
		report.TransactionsPerSecond == 0 {
		t.Fatalf("report is %v with error %v, expected a pass with transactions", report, err)
	}

	// A charge that the job did not count must be found.
	ledger, err := client.NewLedger(config)
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	hotKeys.Seed = 3
	patients, err := EnrollPatients(t.Context(), ledger, hotKeys)
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := chargePatients(t.Context(), ledger, "uncounted", client.SelectPatients(patients.Indexes[:1]), nil); err != nil {
		t.Fatal(err)
	}
	if err := patients.CheckBalances(t.Context()); err != nil || len(patients.Violations) != 1 {
		t.Errorf("violations are %q with error %v, expected one", patients.Violations, err)
	}
}
