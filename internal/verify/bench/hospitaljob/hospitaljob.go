// Package hospitaljob measures one hospital's agent, with its runner and its account, under many studies at once.
//
// Every study has its own bundle, table and sandboxed PyTorch program. All rounds start together, as they do for study files without
// a start_time. The other hospitals are agents in this process that compute nothing, and they and the servers have other CPUs.
// After the measured rounds, the job kills the agent, and times its return to every study.
package hospitaljob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/loopback"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

const (
	hospitalCount = 4
	// maxRecoveryPeriodCount is the criterion for the return after the kill. The job waits twice as long.
	maxRecoveryPeriodCount = 2
)

// Options size a run.
type Options struct {
	StudyCount   int           `json:"study_count"`
	PatientCount int           `json:"patients_per_study"`
	RoundCount   int           `json:"round_count"`
	Period       time.Duration `json:"period_ns"`
	// StartDelay is the time from the studies' creation to their first round.
	StartDelay time.Duration `json:"start_delay_ns"`
	Seed       uint64        `json:"seed"`
	// AgentCPUs are the only ones that the agent and its programs may use.
	AgentCPUs []int `json:"agent_cpus"`
}

// job is the state of a run.
type job struct {
	Options

	cluster        *localcluster.Cluster
	agent          *localcluster.Process
	agentConfig    *config.Config
	metricsAddress string
	operator       *client.Ledger
	approvals      []client.Approval
	// startTime is that of every study's first round.
	startTime time.Time
	logger    *slog.Logger
}

// Run starts a cluster with the directory, binary and runner of clusterOptions, and measures it.
func Run(ctx context.Context, clusterOptions localcluster.Options, options Options, logger *slog.Logger) (_ *Report, err error) {
	if min(options.StudyCount, options.PatientCount, options.RoundCount, len(options.AgentCPUs)) < 1 || options.Period < time.Second {
		return nil, fmt.Errorf("the options are %+v, expected counts of at least 1 and a period of at least 1s", options)
	}
	run := &job{Options: options, logger: logger}
	address, releaseAddress, err := loopback.ReserveAddress()
	if err != nil {
		return nil, err
	}
	defer releaseAddress()
	run.metricsAddress, clusterOptions.RunnerCount = address, 1
	clusterOptions.Topology = localcluster.Topology{HospitalCount: hospitalCount, DecisionGroupCount: 4}
	clusterOptions.ConfigureProcess = func(process *localcluster.Process) localcluster.ProcessOptions {
		if process.Name != "agent-0" {
			return localcluster.ProcessOptions{}
		}
		return localcluster.ProcessOptions{CPUs: options.AgentCPUs, MetricsAddress: address}
	}
	if run.cluster, err = localcluster.Open(clusterOptions); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, run.cluster.Close()) }()
	if err := run.cluster.Start(ctx); err != nil {
		return nil, err
	}
	run.agent = run.cluster.Agents[0]
	if run.agentConfig, err = config.Load(run.agent.ConfigPath); err != nil {
		return nil, err
	}
	if run.operator, err = openLedger(run.cluster.GetAdminConfigPath()); err != nil {
		return nil, err
	}
	defer run.operator.Close()
	return run.measureStudies(ctx)
}

func (run *job) measureStudies(ctx context.Context) (*Report, error) {
	peerPatients, err := run.createStudies(ctx)
	if err != nil {
		return nil, err
	}
	peerCtx, stopPeers := context.WithCancel(ctx)
	var peers errgroup.Group
	defer func() { stopPeers(); _ = peers.Wait() }()
	for index, patients := range peerPatients {
		peers.Go(func() error { return run.runPeer(peerCtx, index+1, patients) })
	}
	report := &Report{Options: run.Options, ParameterCount: parameterCount}
	stopSampling := run.sampleMemory(ctx)
	defer stopSampling()

	approvalTime := time.Now()
	if err := run.approveStudies(); err != nil {
		return nil, err
	}
	run.waitForStudies(ctx, run.startTime, func(status daemon.StudyStatus) bool { return status.State == daemon.StateRunning })
	report.StartSeconds = time.Since(approvalTime).Seconds()
	run.logger.Info("the programs have started", "seconds", report.StartSeconds)
	if err := run.measureRounds(ctx, report); err != nil {
		return nil, err
	}

	run.logger.Info("killing the agent")
	killTime := time.Now()
	if err := run.agent.Restart(); err != nil {
		return nil, err
	}
	report.RecoveredCount = run.waitForStudies(ctx, killTime.Add(2*maxRecoveryPeriodCount*run.Period),
		func(status daemon.StudyStatus) bool { return status.UploadCount > 0 })
	report.RecoverySeconds, report.PeakMemory = time.Since(killTime).Seconds(), stopSampling()
	report.checkCriteria()
	stopPeers()
	return report, cmp.Or(ctx.Err(), peers.Wait())
}

// waitForStudies returns the number of studies that meet a condition, once all do or at deadline.
func (run *job) waitForStudies(ctx context.Context, deadline time.Time, isMet func(daemon.StudyStatus) bool) (count int) {
	for count < run.StudyCount && time.Now().Before(deadline) && transport.Sleep(ctx, 250*time.Millisecond) == nil {
		statuses, _ := daemon.ListStatuses(ctx, run.agentConfig)
		count = 0
		for _, status := range statuses {
			if isMet(status) {
				count++
			}
		}
	}
	return count
}
