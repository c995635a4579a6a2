// Package upgrade moves a running cluster from the previous release to this one, and tries to move it back. Each
// step must work, or be refused with a message that names both versions. The run's history shows whether
// anything was lost.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

// Plan is a sequence of steps. The zero Plan has none.
type Plan struct {
	// OldBinaryPath is the pomona executable with which the cluster starts.
	OldBinaryPath string
	// Steps are elements of [ListSteps].
	Steps []string
}

// ListSteps returns the names of the steps.
func ListSteps() []string { return slices.Sorted(maps.Keys(steps)) }

// Prepare checks the plan, and makes a cluster that has not started use the old binary.
func (plan Plan) Prepare(cluster *localcluster.Cluster) error {
	for _, name := range plan.Steps {
		if steps[name] == nil {
			return fmt.Errorf("upgrade step is %q, expected one of %q", name, ListSteps())
		}
	}
	if plan.OldBinaryPath != "" {
		for _, process := range cluster.ListProcesses() {
			process.SetBinaryPath(plan.OldBinaryPath)
		}
	}
	return nil
}

// Run executes the steps in order on a cluster whose studies are running.
func (plan Plan) Run(ctx context.Context, cluster *localcluster.Cluster, binaryPath string, logger *slog.Logger) error {
	admin, err := cluster.Deployment.IssueIdentity(localcluster.AdminPrincipal)
	if err != nil {
		return err
	}
	ledger := ledgerclient.New(transport.NewDialer(admin, nil), cluster.ListLedgerAddresses())
	defer ledger.Close()
	for _, name := range plan.Steps {
		run := &stepRun{
			Cluster: cluster, ctx: ctx, ledger: ledger, logger: logger.With("step", name),
			oldBinary: plan.OldBinaryPath, newBinary: binaryPath, startTime: time.Now(),
		}
		if steps[name](run); run.err != nil {
			return fmt.Errorf("step %s: %w", name, run.err)
		}
	}
	return nil
}

// stepRun is one execution of a step. After the first error, its methods do nothing.
type stepRun struct {
	*localcluster.Cluster

	ctx                  context.Context
	ledger               *ledgerclient.Client
	logger               *slog.Logger
	oldBinary, newBinary string
	startTime            time.Time
	err                  error
}

func (run *stepRun) runAction(action func() error) {
	if run.err == nil {
		run.err = action()
	}
}

// waitUntil polls check until it returns nil, and logs the time since the step began.
func (run *stepRun) waitUntil(condition string, check func(context.Context) error) {
	policy := transport.RetryPolicy{MaxDelay: 50 * time.Millisecond, IsRetryable: func(error) bool { return true }}
	run.runAction(func() error {
		if err := transport.Retry(run.ctx, policy, check); err != nil {
			return fmt.Errorf("wait until %s: %w", condition, err)
		}
		run.logger.Info("upgrade", "condition", condition, "elapsed", time.Since(run.startTime).Round(time.Millisecond))
		return nil
	})
}

// stopProcesses calls stop for all processes concurrently.
func (run *stepRun) stopProcesses(stop func(*localcluster.Process) error, processes ...*localcluster.Process) {
	run.runAction(func() error {
		var stopping errgroup.Group
		for _, process := range processes {
			stopping.Go(func() error { return stop(process) })
		}
		return stopping.Wait()
	})
}

// installBinary stops those of the processes that run, and then starts all from binaryPath.
func (run *stepRun) installBinary(binaryPath string, processes ...*localcluster.Process) {
	run.stopProcesses((*localcluster.Process).Stop, processes...)
	for _, process := range processes {
		process.SetBinaryPath(binaryPath)
		run.runAction(process.Start)
	}
}

// expectLog calls action, and waits until what process logs from then on matches pattern.
func (run *stepRun) expectLog(process *localcluster.Process, pattern *regexp.Regexp, action func()) {
	var before os.FileInfo
	run.runAction(func() (err error) {
		before, err = os.Stat(process.LogPath)
		return err
	})
	action()
	run.waitUntil(fmt.Sprintf("%s logs '%s'", process.Name, pattern), func(context.Context) error {
		content, err := os.ReadFile(process.LogPath)
		if err == nil && !pattern.Match(content[before.Size():]) {
			return errors.New("no line matches")
		}
		return err
	})
}

// waitForRounds waits until the cluster is ready, and then until every study has finished a round.
func (run *stepRun) waitForRounds() {
	run.waitUntil("the cluster is ready", run.WaitUntilReady)
	run.waitForEachStudy()
}

func (run *stepRun) waitForEachStudy() {
	firstRounds := map[string]uint64{}
	run.waitUntil("every study has finished a round", func(ctx context.Context) error {
		response, err := run.ledger.ListStudies(ctx, &pomonav1.ListStudiesRequest{})
		for _, study := range response.GetStudies() {
			if round, found := firstRounds[study.Name]; !found || round == study.CurrentRound {
				firstRounds[study.Name] = study.CurrentRound
				err = fmt.Errorf("study %q is still in round %d", study.Name, study.CurrentRound)
			}
		}
		return err
	})
}
