package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
)

func (app *application) newDevCommand() *cobra.Command {
	return common.NewGroupCommand("dev", "Run a whole cluster on this machine", app.newDevUpCommand(), app.newDevDownCommand())
}

func (app *application) newDevUpCommand() *cobra.Command {
	options := localcluster.Options{IsDetached: true}
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "up --dir DIRECTORY",
		Short: "Start every role in the background, and write DIRECTORY/admin.toml",
		Long: `Start ledger nodes, aggregators and trustees in the background, on free loopback ports.

A new directory gets new keys. An existing one is reopened with its keys, data and size.
The directory holds a configuration for the operator (admin.toml), a researcher, an auditor,
each hospital (hospital-N.toml) and each hospital's agent (agent-N.toml). The ledger archives to
DIRECTORY/archive, with the key in DIRECTORY/backup.key.

With --runners, it also starts the agents of the first hospitals, each with a runner, so that you can try a study's
bundle. They need bubblewrap, and a Python with the package pomona, which may be in PYTHONPATH.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			err := locatePython(&options)
			if err == nil {
				err = startDetachedCluster(ctx, options)
			}
			wasRunning := errors.Is(err, localcluster.ErrAlreadyRunning)
			if err != nil && !wasRunning {
				return err
			}
			return app.printRunningCluster(options.Directory, wasRunning)
		},
	}
	flags, topology := command.Flags(), &options.Topology
	flags.StringVar(&options.Directory, "dir", "", "`DIRECTORY` for keys, configurations, data and logs")
	flags.IntVar(&topology.LedgerNodeCount, "ledger-nodes", 0, "number of ledger nodes (default 3)")
	flags.IntVar(&topology.StandbyNodeCount, "standby-nodes", 0, "number of further ledger nodes, which run and await 'pomona node add'")
	flags.IntVar(&topology.ShardCount, "shards", 0, "number of budget shards (default 4)")
	flags.IntVar(&topology.DecisionGroupCount, "decision-groups", 0, "number of decision groups (default 2)")
	flags.IntVar(&topology.ReplicaCount, "replicas", 0, "number of replicas of each group (default 3)")
	flags.IntVar(&topology.AggregatorCount, "aggregators", 0, "number of aggregators (default 2)")
	flags.IntVar(&topology.TrusteeCount, "trustees", 0, "number of trustees, 3f+1 (default 4)")
	flags.IntVar(&topology.HospitalCount, "hospitals", 0, "number of hospitals (default 8)")
	flags.StringVar((*string)(&topology.TokenEncoding), "token-encoding", "", "`ENCODING` of patient tokens: hex or base64 (default hex)")
	flags.IntVar(&options.RunnerCount, "runners", 0, "number of hospitals whose agents start, each with a runner")
	flags.StringVar(&options.Runner.Python, "python", "python3", "the runners' `INTERPRETER`")
	flags.DurationVar(&timeout, "timeout", 2*time.Minute, "how long to wait until the cluster is ready")
	common.RequireFlags(command, "dir")
	return command
}

// locatePython gives the runners the interpreter and the packages that the caller's shell has.
func locatePython(options *localcluster.Options) (err error) {
	if options.RunnerCount > 0 {
		options.Runner, err = localcluster.FindRunner(options.Runner.Python)
	}
	return err
}

// startDetachedCluster leaves either a ready cluster or no process.
func startDetachedCluster(ctx context.Context, options localcluster.Options) error {
	cluster, err := localcluster.Open(options)
	if err != nil {
		return err
	}
	if err := cluster.Start(ctx); err != nil {
		// Close would report the same failed processes again.
		_ = cluster.Close()
		return err
	}
	cluster.Detach()
	return nil
}

func (app *application) printRunningCluster(directory string, wasRunning bool) error {
	admin, err := config.Load(localcluster.GetAdminConfigPath(directory))
	if err != nil {
		return err
	}
	result := struct {
		Directory       string   `json:"directory"`
		Config          string   `json:"config"`
		LedgerAddresses []string `json:"ledger_addresses"`
		AlreadyRunning  bool     `json:"already_running"`
	}{filepath.Dir(admin.Path), admin.Path, admin.LedgerAddresses, wasRunning}
	return app.PrintResult(result, func(writer io.Writer) {
		state := "ready"
		if wasRunning {
			state = "already running"
		}
		fmt.Fprintf(writer, "The cluster in %s is %s.\n", result.Directory, state)
		fmt.Fprintf(writer, "Use it:\texport %s=%s\n", config.EnvironmentVariable, common.QuoteShellWord(result.Config))
		fmt.Fprintf(writer, "Stop it:\tpomona dev down --dir %s\n", common.QuoteShellWord(result.Directory))
	})
}

func (app *application) newDevDownCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "down --dir DIRECTORY",
		Short: "Stop the cluster that dev up started, and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			stoppedCount, err := localcluster.StopDetached(directory)
			if err != nil {
				return err
			}
			return app.PrintResult(map[string]int{"stopped_count": stoppedCount}, func(writer io.Writer) {
				fmt.Fprintf(writer, "Stopped %d processes.\n", stoppedCount)
			})
		},
	}
	command.Flags().StringVar(&directory, "dir", "", "the cluster's `DIRECTORY`")
	common.RequireFlags(command, "dir")
	return command
}
