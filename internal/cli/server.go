package cli

import (
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/training/aggregator"
	"github.com/pomona-consortium/pomona/internal/training/relay"
	"github.com/pomona-consortium/pomona/internal/training/trustee"
)

// newServerCommands returns the command group of each server role.
func (app *application) newServerCommands() []*cobra.Command {
	return []*cobra.Command{
		newGroupCommand("ledger", "Run a ledger node, which replicates budgets, decisions and models",
			app.newInitCommand(ledger.Init), app.newRunCommand(identity.RoleLedger, ledger.Run)),
		newGroupCommand("aggregator", "Run an aggregator, which drives the rounds of the studies leased to it",
			app.newRunCommand(identity.RoleAggregator, runAggregator)),
		newGroupCommand("trustee", "Run a trustee, which opens mask shares after a round's commit",
			app.newRunCommand(identity.RoleTrustee, runTrustee)),
		newGroupCommand("relay", "Run a relay, which sums a hospital's masked vectors before they cross the WAN",
			app.newRunCommand(identity.RoleRelay, relay.Run)),
	}
}

// The heap settings of an aggregator and a trustee.
const (
	serverGCPercent         = 100
	serverExtraBytes        = 64 << 20
	aggregatorHugePageBytes = 4 << 30
)

func runAggregator(ctx context.Context, configuration *config.Config) error {
	memory.TuneHeap(memory.HeapOptions{
		MaxGCPercent: serverGCPercent, MaxExtraBytes: serverExtraBytes, HugePageBytes: aggregatorHugePageBytes,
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
			loaded, err := app.loadRoleConfig(role)
			if err != nil {
				return err
			}
			return serveRole(command.Context(), loaded, run)
		},
	}
}

// serveRole runs a server or an agent, with its metrics. A signal is its normal end, so it then returns nil.
func serveRole(ctx context.Context, loaded *config.Config, run func(context.Context, *config.Config) error) error {
	// Otherwise the runtime ends the process at the first log line after the reader of standard error has ended.
	signal.Ignore(syscall.SIGPIPE)
	logger := slog.With("process", loaded.Identity.GetPrincipal().String())
	slog.SetDefault(slog.New(loglimit.NewHandler(logger.Handler())))
	slog.Info("starting", "version", getVersion())
	switch loaded.Identity.GetPrincipal().Role {
	case identity.RoleLedger:
		// A ledger node follows its peers' manifests instead.
	case identity.RoleClient:
		// The client library follows the ledger, with its own copy of the identity. The metrics read
		// this copy, which follows the same files.
		go rotation.NewFollower(loaded, slog.New(slog.DiscardHandler)).Run(ctx, func(context.Context) error { return nil })
	default:
		// With an earlier manifest file, the server would accept revoked callers until its first poll is answered. So it
		// waits briefly for that answer, and then refuses calls until it has one.
		loaded.Identity.RequireConfirmation()
		connectAndUpdateManifest(ctx, loaded)
		follower := rotation.NewFollower(loaded, nil)
		follower.PollsAtStart = true
		go follower.FollowLedger(ctx, loaded.NewDialer(), loaded.LedgerAddresses)
	}
	if err := monitoring.Run(ctx, loaded, getVersion(), run); err != nil && !errors.Is(err, ctx.Err()) {
		return err
	}
	slog.Info("stopped")
	return nil
}

// connectAndUpdateManifest is updateManifest for a caller without a client of the ledger.
func connectAndUpdateManifest(ctx context.Context, loaded *config.Config) {
	ledger := ledgerclient.New(loaded.NewDialer(), loaded.LedgerAddresses)
	defer ledger.Close()
	updateManifest(ctx, loaded, ledger)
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
			loaded, err := app.loadRoleConfig(identity.RoleLedger)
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

func (app *application) loadRoleConfig(role identity.Role) (*config.Config, error) {
	loaded, err := app.loadConfig()
	if err != nil {
		return nil, err
	}
	return loaded, loaded.CheckRole(role)
}
