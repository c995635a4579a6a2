package localcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// FindRunner returns the table that selects the interpreter python, with the caller's PYTHONPATH, from any directory.
func FindRunner(python string) (runner config.Runner, err error) {
	if python, err = exec.LookPath(python); err != nil {
		return runner, fmt.Errorf("%w: pass --python", err)
	}
	runner.Python, err = filepath.Abs(python)
	for _, path := range filepath.SplitList(os.Getenv("PYTHONPATH")) {
		if absolutePath, err := filepath.Abs(path); err == nil && path != "" {
			runner.PythonPath = append(runner.PythonPath, absolutePath)
		}
	}
	return runner, err
}

// createAgents adds the agents of the first Options.RunnerCount hospitals.
func (cluster *Cluster) createAgents() error {
	if count := cluster.options.RunnerCount; count < 0 || count > cluster.Topology.HospitalCount {
		return fmt.Errorf("runner count is %d, expected 0 to the hospital count %d", count, cluster.Topology.HospitalCount)
	}
	for index := range cluster.options.RunnerCount {
		name := fmt.Sprintf("agent-%d", index)
		agent := cluster.newProcess(name, index, identity.Principal{Role: identity.RoleClient, Hospital: identity.FormatHospitalName(index), Name: name})
		if cluster.options.ConfigureProcess != nil {
			agent.options = cluster.options.ConfigureProcess(agent)
		}
		cluster.Agents = append(cluster.Agents, agent)
	}
	return nil
}

// writeAgentConfigs replaces the configurations of the agents that the cluster runs.
func (cluster *Cluster) writeAgentConfigs() error {
	for _, agent := range cluster.Agents {
		file := config.File{
			MetricsAddress: agent.options.MetricsAddress, Runner: &cluster.options.Runner,
			Agent: &config.Agent{DataDirectory: filepath.Join(provision.DataDirectoryName, agent.Name)},
		}
		if err := cluster.newWriter().WriteConfig(cluster.Directory, agent.Name, agent.Principal, file); err != nil {
			return err
		}
	}
	return nil
}

// waitForAgents returns once each running agent answers, which it does only with a working sandbox.
func (cluster *Cluster) waitForAgents(ctx context.Context) error {
	for _, agent := range cluster.Agents {
		policy := transport.RetryPolicy{MaxDelay: 100 * time.Millisecond, IsRetryable: func(error) bool { _, isRunning := agent.GetPID(); return isRunning }}
		err := transport.Retry(ctx, policy, func(ctx context.Context) error {
			conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(agent.DataDirectory, "agent.sock"))
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			// This frame has an empty header and no payload.
			if _, err = conn.Write([]byte("\x02\x00\x00\x00\x00\x00\x00\x00{}")); err == nil {
				_, err = conn.Read(make([]byte, 1))
			}
			return err
		})
		if failure := agent.CheckFailure(); failure != nil {
			return failure
		} else if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%s is not ready; see %s: %w", agent.Name, agent.LogPath, err)
		}
	}
	return nil
}

// getCommandName returns the subcommand of pomona that runs the process.
func (process *Process) getCommandName() string {
	if process.Principal.Role == identity.RoleClient {
		return "agent"
	}
	return string(process.Principal.Role)
}
