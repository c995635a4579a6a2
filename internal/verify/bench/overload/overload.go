// Package overload measures how the service behaves when one hospital offers more work than the ledger
// can do, and judges the result against fixed targets.
//
// The job runs in a child process, so that its backlog cannot delay the other simulated clients. Those
// are the bystanders: an ordinary workload of other hospitals, under every check of package checker.
package overload

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench"
	"github.com/pomona-consortium/pomona/internal/verify/bench/generator"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/soak"
	"github.com/pomona-consortium/pomona/internal/verify/bench/subprocess"
)

// Run runs a job and the bystanders on a new local cluster. It sets the Workload, Clients and
// CompetingLoad of cluster. The main function must have called ServeLoadIfRequested.
func Run(ctx context.Context, cluster bench.Options, options Options) (*Report, error) {
	if err := options.ApplyDefaults(); err != nil {
		return nil, err
	}
	process, err := subprocess.Start(loadProcessName)
	if err != nil {
		return nil, err
	}
	defer process.Close()
	defer context.AfterFunc(ctx, func() { _ = process.Command.Process.Kill() })()

	load := &loadProcess{process: process, options: options}
	cluster.Workload, cluster.CompetingLoad = options.planBystanders(), load
	cluster.Topology.HospitalCount = bystanderHospitalCount + roundHospitalCount
	cluster.Clients = generator.ClientOptions{
		TransactionClientCount: bystanderTransactionClientCount, ReadInterval: bystanderReadInterval,
	}
	record, err := bench.Run(ctx, cluster)
	if err != nil {
		return nil, err
	}
	return buildReport(options, load.result, load.resources, cluster.Workload, record), nil
}

// loadProcess is the parent's side of the job. It implements bench.CompetingLoad.
type loadProcess struct {
	process   *subprocess.Process
	options   Options
	cluster   *localcluster.Cluster
	result    LoadResult
	resources []history.ResourceSample
}

func (load *loadProcess) PrepareLoad(_ context.Context, cluster *localcluster.Cluster) error {
	load.cluster = cluster
	hospital := identity.FormatHospitalName(bystanderHospitalCount)
	var agentConfigPaths []string
	for offset := range roundHospitalCount {
		agentConfigPaths = append(agentConfigPaths, cluster.GetConfigPath(fmt.Sprintf("agent-%d", bystanderHospitalCount+offset)))
	}
	return load.process.CallMethod("PrepareJob", LoadRequest{
		Options: load.options, Hospital: hospital, AgentConfigPaths: agentConfigPaths,
		OperatorConfigPath: cluster.GetAdminConfigPath(), HospitalConfigPath: cluster.GetConfigPath(hospital),
	}, nil)
}

func (load *loadProcess) RunLoad(ctx context.Context, startTime time.Time) error {
	steps := load.options.planSteps()
	var sampling sync.WaitGroup
	defer sampling.Wait()
	sampling.Go(func() { load.resources = soak.SampleResources(ctx, load.cluster, startTime, steps[len(steps)-1].End) })
	return load.process.CallMethod("RunJob", startTime, &load.result)
}
