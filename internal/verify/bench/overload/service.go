package overload

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
)

const (
	loadProcessName = "overload"
	loadHeapBytes   = 1 << 30
	// checkTimeout bounds the reads of the outcomes and balances after the last step.
	checkTimeout = 3 * time.Minute
)

// ServeLoadIfRequested does not return if Run started this process.
func ServeLoadIfRequested() {
	subprocess.ServeIfRequested(loadProcessName, func() any {
		memory.ReserveHeap(loadHeapBytes)
		return new(loadService)
	})
}

// LoadRequest is what the child process needs to prepare a job.
type LoadRequest struct {
	Options                                          Options
	Hospital, OperatorConfigPath, HospitalConfigPath string
	// AgentConfigPaths are those of the clients of the job's rounds. The first belongs to Hospital.
	AgentConfigPaths []string
}

// LoadResult is what the child process has measured.
type LoadResult struct {
	// Steps lack the figures of the bystanders and of the service's memory.
	Steps []Step
	// RecoveryTime lasts from the start of the recovery step until the job's operations are normal.
	RecoveryTime     time.Duration
	SchedulingLagP99 time.Duration
	Orphans          OrphanResult
	// ErrorCounts counts the failed operations by error code.
	ErrorCounts map[string]int
	Violations  []string
}

// loadService is the child's side of the job.
type loadService struct{ job *job }

func (service *loadService) PrepareJob(request LoadRequest, _ *bool) (err error) {
	service.job, err = prepareJob(context.Background(), request)
	return err
}

func (service *loadService) RunJob(startTime time.Time, result *LoadResult) error {
	job := service.job
	driver := newDriver(startTime, job.runOperation, slog.New(slog.NewTextHandler(os.Stderr, nil)))
	result.Steps = job.planSteps()
	driver.runSteps(result.Steps, job.definition.callerCounts)
	result.RecoveryTime, result.ErrorCounts = computeRecoveryTime(result.Steps, driver.samples), driver.errorCounts
	result.SchedulingLagP99 = driver.schedulingLag.GetQuantile(history.SchedulingLagQuantile)
	result.Orphans = job.orphans.waitForResult()

	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	if err := job.checkBalances(ctx); err != nil {
		job.accounts.AddViolation("the balances could not be checked: %v", err)
	}
	for _, violation := range job.accounts.Violations {
		result.Violations = append(result.Violations, fmt.Sprintf("job %s: %s", job.Job, violation))
	}
	return nil
}
