package operator

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/cli/common"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/training/aggregator"
	"github.com/pomona-consortium/pomona/internal/training/relay"
	"github.com/pomona-consortium/pomona/internal/training/trustee"
)

// newServerCommands returns the command group of each server role.
func (app *application) newServerCommands() []*cobra.Command {
	return []*cobra.Command{
		common.NewGroupCommand("ledger", "Run a ledger node, which replicates budgets, decisions and models",
			app.newInitCommand(ledger.Init), app.newRunCommand(identity.RoleLedger, ledger.Run)),
		common.NewGroupCommand("aggregator", "Run an aggregator, which drives the rounds of the studies leased to it",
			app.newRunCommand(identity.RoleAggregator, runAggregator)),
		common.NewGroupCommand("trustee", "Run a trustee, which opens mask shares after a round's commit",
			app.newRunCommand(identity.RoleTrustee, runTrustee)),
		common.NewGroupCommand("relay", "Run a relay, which sums a hospital's masked vectors before they cross the WAN",
			app.newRunCommand(identity.RoleRelay, relay.Run)),
	}
}

// The heap settings of an aggregator and a trustee.
const (
	serverGCPercent         = 100
	serverExtraBytes        = 64 << 20
	aggregatorHugePageBytes = 4 << 30
	aggregatorBusyGCPercent = 50
)

func runAggregator(ctx context.Context, configuration *config.Config) error {
	memory.TuneHeap(memory.HeapOptions{
		MaxGCPercent: serverGCPercent, MaxExtraBytes: serverExtraBytes, BusyGCPercent: aggregatorBusyGCPercent, HugePageBytes: aggregatorHugePageBytes,
	})
	return aggregator.Run(ctx, configuration)
}

func runTrustee(ctx context.Context, configuration *config.Config) error {
	memory.TuneHeap(memory.HeapOptions{MaxGCPercent: serverGCPercent, MaxExtraBytes: serverExtraBytes})
	return trustee.Run(ctx, configuration)
}

// newRunCommand returns the "run" command of a role.
func (app *application) newRunCommand(role identity.Role, run func(context.Context, *config.Config) error) *cobra.Command {
	return &cobra.Command{
		Use:   "run",
		Short: "Serve until SIGINT or SIGTERM",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			loaded, err := app.LoadRoleConfig(role)
			if err != nil {
				return err
			}
			return common.ServeRole(command.Context(), loaded, run)
		},
	}
}

// newInitCommand returns "ledger init".
func (app *application) newInitCommand(initialize func(*config.Config) error) *cobra.Command {
	return &cobra.Command{
		Use:   "init",
		Short: "Create this node's replicas for a new cluster",
		Long: `Create this node's replicas for a new cluster. Run it once on each node, before the first start.
The cluster serves once all of these nodes run.

It refuses a node that was initialized before, as CONFIG.initialized shows, or whose peers have started.
A node that has lost its disk needs only "ledger run", which recovers it from its peers.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			loaded, err := app.LoadRoleConfig(identity.RoleLedger)
			if err != nil {
				return err
			}
			if err := initialize(loaded); err != nil {
				return err
			}
			slog.Info("initialized", "node_id", loaded.Ledger.NodeID, "data_directory", loaded.Server.DataDirectory)
			return nil
		},
	}
}
