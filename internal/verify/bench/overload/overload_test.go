package overload

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/bench/ledgerjob"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// simulateQueue drives a server that takes 20 ms for each operation, also one whose 5 s deadline has
// passed, and that refuses an operation whose wait would exceed maxQueueDelay. Its clock is simulated.
func simulateQueue(t *testing.T, options Options, maxQueueDelay time.Duration) *Report {
	result := &Report{Options: options, Steps: options.planSteps()}
	synctest.Test(t, func(*testing.T) {
		var mutex sync.Mutex // guards idleTime
		idleTime := time.Now()
		driver := newDriver(time.Now(), func(int) error {
			mutex.Lock()
			latency := max(0, time.Until(idleTime)) + 20*time.Millisecond
			if latency > maxQueueDelay {
				mutex.Unlock()
				return errors.New("refused")
			}
			idleTime = time.Now().Add(latency)
			mutex.Unlock()
			if time.Sleep(min(latency, 5*time.Second)); latency > 5*time.Second {
				return context.DeadlineExceeded
			}
			return nil
		}, slog.New(slog.DiscardHandler))
		driver.runSteps(result.Steps, []int{1, 4, 1024})
		if last := result.Steps[len(result.Steps)-1]; last.Kind == stepRecovery {
			result.RecoverySeconds = computeRecoverySeconds(last, computeRecoveryTime(result.Steps, driver.samples), nil)
		}
	})
	for index := range result.Steps {
		step := &result.Steps[index]
		step.BystanderOnTimeFraction, step.BystanderDirectP99Millis, step.PeakServiceMemoryBytes = new(1.0), new(20.0), 1000
	}
	return result
}

func TestDriverSeparatesAdmissionControlFromCollapse(t *testing.T) {
	options := Options{Job: JobReads, StepDuration: time.Minute}
	bounded, unbounded := simulateQueue(t, options, 500*time.Millisecond), simulateQueue(t, options, math.MaxInt64)
	for _, result := range []*Report{bounded, unbounded} {
		result.summarizeSteps()
		result.applyTargets()
		for _, step := range result.Steps[1:] {
			if expectedRate := 50 * step.LoadFactor; math.Abs(step.OfferedPerSecond/expectedRate-1) > 0.01 {
				t.Errorf("offered_per_s is %v, expected %v", step.OfferedPerSecond, expectedRate)
			}
		}
	}
	if !bounded.Passed {
		t.Errorf("a bounded queue has unmet criteria %q, expected none", bounded.UnmetCriteria)
	}
	if unbounded.Passed || unbounded.GoodputFractions[2] != 0 || unbounded.RecoverySeconds != nil {
		t.Errorf("an unbounded queue has report %+v, expected no goodput at 10 times and no recovery", unbounded)
	}
}

func TestEachTargetCanFail(t *testing.T) {
	for _, testCase := range []struct {
		job, expectedText string
		modify            func(*Report)
	}{
		{JobReads, "", func(*Report) {}},
		{JobReads, "goodput_fraction at 5 times", func(result *Report) { result.Steps[3].GoodputPerSecond *= 0.84 }},
		{JobReads, "invalid: goodput_fraction", func(result *Report) { result.Steps[4].GoodputPerSecond *= 2.1 }},
		{JobReads, "on_time_fraction at 2", func(result *Report) { result.Steps[2].BystanderOnTimeFraction = new(0.94) }},
		{JobReads, "capacity is n/a", func(result *Report) { result.Steps[4].BystanderOnTimeFraction = nil }},
		{JobReads, "memory_ratio is 1.501", func(result *Report) { result.Steps[4].PeakServiceMemoryBytes = 1501 }},
		{JobReads, "memory_ratio is n/a", func(result *Report) { result.Steps[1].PeakServiceMemoryBytes = 0 }},
		{JobReads, "recovery_s is 11", func(result *Report) {
			lateRound := report.Round{IsRequired: true, Start: result.Steps[5].Begin + 11*time.Second}
			result.RecoverySeconds = computeRecoverySeconds(result.Steps[5], 0, []report.Round{lateRound})
		}},
		{JobReads, "scheduling_lag_p99_ms", func(result *Report) { result.SchedulingLagP99Millis = 251 }},
		{JobReads, "unchecked_orphan", func(result *Report) { result.OrphanSampleCount, result.UncheckedOrphanCount = 3, 2 }},
		{JobReads, "max_orphan_reservation_s", func(result *Report) {
			result.HasLeaderKill, result.Steps[4].GoodputPerSecond, result.MaxOrphanSeconds = true, 0, 45.1
		}},
		{JobBatchSmall, "", func(*Report) {}},
		{JobBatchSmall, "on_time_fraction", func(result *Report) { result.Steps[0].BystanderOnTimeFraction = new(0.98) }},
		{JobBatchLarge, "direct_p99_ms", func(result *Report) { result.Steps[0].BystanderDirectP99Millis = new(251.0) }},
	} {
		result := simulateQueue(t, Options{Job: testCase.job, StepDuration: 20 * time.Second}, 500*time.Millisecond)
		testCase.modify(result)
		result.summarizeSteps()
		result.applyTargets()
		unmet, expectedCount := result.UnmetCriteria, min(1, len(testCase.expectedText))
		if len(unmet) != expectedCount || result.Passed != (expectedCount == 0) ||
			!strings.Contains(strings.Join(unmet, ""), testCase.expectedText) {
			t.Errorf("passed is %t with unmet criteria %q, expected only %q", result.Passed, unmet, testCase.expectedText)
		}
	}
}

func TestOrphanTimeIsMeasuredOrUnchecked(t *testing.T) {
	const never = time.Hour
	for name, testCase := range map[string]struct {
		endTime, firstFailureTime time.Duration
		expected                  OrphanResult
	}{
		"ends in time":           {31 * time.Second, never, OrphanResult{31 * time.Second, 1, 0}},
		"ends late":              {60 * time.Second, never, OrphanResult{59 * time.Second, 1, 0}},
		"never ends":             {never, never, OrphanResult{89 * time.Second, 1, 0}},
		"unreadable before 45 s": {never, 40 * time.Second, OrphanResult{39 * time.Second, 1, 1}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var monitor orphanMonitor
			stopTime := time.Now()
			monitor.sampleTransaction(true, func(context.Context) (*pomonav1.Outcome, error) {
				switch elapsedTime := time.Since(stopTime); {
				case elapsedTime >= testCase.firstFailureTime:
					return nil, apierror.New(apierror.Overloaded, "refused")
				case elapsedTime >= testCase.endTime:
					return &pomonav1.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED}, nil
				}
				return &pomonav1.Outcome{State: pomonav1.OutcomeState_OUTCOME_STATE_RESERVED}, nil
			})
			if result := monitor.waitForResult(); result != testCase.expected {
				t.Errorf("%s: result is %+v, expected %+v", name, result, testCase.expected)
			}
		})
	}
}

func TestEachJobRunsOnLedgerAndChecksBalances(t *testing.T) {
	t.Parallel()
	cluster := testutil.Must(localcluster.Open(localcluster.Options{
		Directory: t.TempDir(), BinaryPath: clustertest.BuildBinary(t),
		Topology: localcluster.Topology{LedgerNodeCount: 1, AggregatorCount: localcluster.NoAggregators},
	}))
	defer cluster.Close()
	testutil.RequireNoError(t, cluster.Start(t.Context()))
	for index, name := range []string{JobLargeTransactions, JobTransactions, JobReads, JobEnrollment, JobDownloads, JobBatchLarge} {
		options := Options{Job: name, Seed: uint64(index), PatientCount: 2 * minLargeCohortSize}
		options.OperationSize = min(jobDefinitions[name].operationSize, minLargeCohortSize)
		job := testutil.Must(prepareJob(t.Context(), LoadRequest{
			options, "hospital-0", cluster.GetAdminConfigPath(), cluster.GetConfigPath("hospital-0"), nil,
		}))
		defer job.closeClients()
		job.definition.callTimeout = time.Minute
		for number := range largeCohortCount + 1 {
			testutil.RequireNoError(t, job.runOperation(number))
		}
		// The check must also count a commit whose reply was lost.
		for index := range job.commits[:min(1, len(job.commits))] {
			job.commits[index].isCommitted = false
		}
		if err := job.checkBalances(t.Context()); err != nil || len(job.accounts.Violations) > 0 {
			t.Fatalf("%s: violations are %q with error %v, expected none", name, job.accounts.Violations, err)
		}
		job.commits = nil
		clear(job.accounts.ChargeCounts)
		isCharging := slices.Contains([]string{JobLargeTransactions, JobTransactions, JobBatchLarge}, name)
		if err := job.checkBalances(t.Context()); err != nil || (len(job.accounts.Violations) > 0) != isCharging {
			t.Errorf("%s: without its commits, violations are %q with error %v", name, job.accounts.Violations, err)
		}
	}
}

// prepareJobWithRounds starts a cluster with an aggregator, and prepares the job on it.
func prepareJobWithRounds(t *testing.T, options Options) *job {
	cluster := testutil.Must(localcluster.Open(localcluster.Options{
		Directory: t.TempDir(), BinaryPath: clustertest.BuildBinary(t),
		Topology: localcluster.Topology{LedgerNodeCount: 1, AggregatorCount: 1},
	}))
	t.Cleanup(func() { cluster.Close() })
	testutil.RequireNoError(t, cluster.Start(t.Context()))
	job := testutil.Must(prepareJob(t.Context(), LoadRequest{
		options, "hospital-0", cluster.GetAdminConfigPath(), cluster.GetConfigPath("hospital-0"),
		[]string{cluster.GetConfigPath("agent-0"), cluster.GetConfigPath("agent-1"), cluster.GetConfigPath("agent-2")},
	}))
	t.Cleanup(job.closeClients)
	return job
}

func TestStatementsJobReadsChargedPatients(t *testing.T) {
	t.Parallel()
	job := prepareJobWithRounds(t, Options{Job: JobStatements, PatientCount: 4000, OperationSize: 100, StudyCount: 4})
	job.definition.callTimeout = time.Minute
	for number := range job.OperationSize {
		testutil.RequireNoError(t, job.runOperation(number))
	}
	if err := job.checkBalances(t.Context()); err != nil || len(job.accounts.Violations) > 0 {
		t.Fatalf("violations are %q with error %v, expected none", job.accounts.Violations, err)
	}
	uncharged := ledgerjob.MakeToken(job.Seed, slices.Index(job.accounts.ChargeCounts, 0))
	if err := job.readChargedStatement(t.Context(), job.ledgers[0], uncharged); err != nil || len(job.accounts.Violations) == 0 {
		t.Errorf("the read of an uncharged patient has no violation and the error %v", err)
	}
}

func TestRoundsJobReleasesRoundsAndChecksBalances(t *testing.T) {
	t.Parallel()
	job := prepareJobWithRounds(t, Options{Job: JobRounds, PatientCount: 400, OperationSize: 100, StudyCount: 16})
	testutil.WaitUntil(t, "a round is released in its slot", func() bool { return job.runOperation(0) == nil })
	if err := job.checkBalances(t.Context()); err != nil || len(job.accounts.Violations) > 0 || len(job.commits) == 0 {
		t.Fatalf("%d rounds were charged, with violations %q and error %v; expected some and none", len(job.commits), job.accounts.Violations, err)
	}
	clear(job.rounds.admissions)
	if err := job.checkBalances(t.Context()); err != nil || len(job.accounts.Violations) == 0 {
		t.Errorf("without its admissions, the job has no violation and the error %v", err)
	}
}
