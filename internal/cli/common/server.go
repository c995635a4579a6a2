package common

import (
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/rotation"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// ServeRole runs a server or an agent, with its metrics. A signal is its normal end, so it then returns nil.
func ServeRole(ctx context.Context, loaded *config.Config, run func(context.Context, *config.Config) error) error {
	// Otherwise the runtime ends the process at the first log line after the reader of standard error has ended.
	signal.Ignore(syscall.SIGPIPE)
	logger := slog.With("process", loaded.Identity.GetPrincipal().String())
	slog.SetDefault(slog.New(loglimit.NewHandler(logger.Handler())))
	slog.Info("starting", "version", GetVersion())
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
		ConnectAndUpdateManifest(ctx, loaded)
		follower := rotation.NewFollower(loaded, nil)
		follower.PollsAtStart = true
		go follower.FollowLedger(ctx, loaded.NewDialer(), loaded.LedgerAddresses)
	}
	if err := monitoring.Run(ctx, loaded, GetVersion(), run); err != nil && !errors.Is(err, ctx.Err()) {
		return err
	}
	slog.Info("stopped")
	return nil
}

// ConnectAndUpdateManifest is updateManifest for a caller without a client of the ledger.
func ConnectAndUpdateManifest(ctx context.Context, loaded *config.Config) {
	ledger := ledgerclient.New(loaded.NewDialer(), loaded.LedgerAddresses)
	defer ledger.Close()
	updateManifest(ctx, loaded, ledger)
}

func (app *Application) LoadRoleConfig(role identity.Role) (*config.Config, error) {
	loaded, err := app.LoadConfig()
	if err != nil {
		return nil, err
	}
	return loaded, loaded.CheckRole(role)
}
