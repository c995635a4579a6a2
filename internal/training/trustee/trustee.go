// Package trustee is the hospital-run process that gates a round's sum. It signs
// one survivor set for each attempt, and reveals its shares of the mask seeds
// only after reading that attempt's commit from the ledger itself.
//
// A trustee stores nothing but its keys. Restarting it costs only the attempts
// that are open, and then only if they lack a quorum without it.
package trustee

import (
	"context"
	"log/slog"

	"connectrpc.com/connect"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
)

// Run serves TrusteeService until ctx ends. The ledger need not be up yet.
func Run(ctx context.Context, configuration *config.Config) error {
	if err := configuration.CheckRole(identity.RoleTrustee); err != nil {
		return err
	}
	ledger := ledgerclient.New(configuration.NewDialer(), configuration.LedgerAddresses)
	defer ledger.Close()
	options, err := NewServerOptions(configuration.Identity, configuration.TrusteeKeys, configuration.Zone, ledger,
		connect.WithInterceptors(monitoring.NewCallInterceptor(ctx)))
	if err != nil {
		return err
	}
	server, err := transport.Listen(configuration.Server.ListenAddress, options)
	if err != nil {
		return err
	}
	monitoring.Register(ctx, options.Refusals)
	monitoring.MarkReady(ctx)
	slog.InfoContext(ctx, "trustee is serving", "name", configuration.Identity.GetPrincipal().Name, "address", server.GetAddress())
	return server.Serve(ctx)
}

// NewServerOptions returns the handler and permissions of a newly started
// trustee, which has a fresh nonce.
func NewServerOptions(
	local *identity.Identity, keys *identity.TrusteeKeys, zone string, ledger pomonav1connect.LedgerServiceClient,
	handlerOptions ...connect.HandlerOption,
) (transport.ServerOptions, error) {
	manifest := local.GetManifest()
	committee, err := secagg.NewCommittee(manifest)
	if err != nil {
		return transport.ServerOptions{}, err
	}
	trustee, err := secagg.NewTrustee(committee, keys)
	if err != nil {
		return transport.ServerOptions{}, err
	}
	service := &service{
		manifests: local.ManifestStore,
		zone:      zone,
		ledger:    ledgerReader{client: ledger},
		cpu:       newCPUQueue(),
	}
	service.membership.Store(&membership{trustee, manifest})
	_, handler := pomonav1connect.NewTrusteeServiceHandler(service, transport.NewHandlerOptions(),
		connect.WithHandlerOptions(handlerOptions...))
	return transport.ServerOptions{
		Identity:     local,
		Handler:      handler,
		MaxCallBytes: transport.GetDefaultCallBytes(),
		Refusals:     &service.refusals,
		Permissions: transport.Permissions{
			pomonav1connect.TrusteeServiceGetNonceProcedure:      {identity.RoleAggregator},
			pomonav1connect.TrusteeServiceAddClientKeysProcedure: {identity.RoleAggregator},
			pomonav1connect.TrusteeServicePrepareRoundProcedure:  {identity.RoleAggregator},
			pomonav1connect.TrusteeServiceRevealSharesProcedure:  {identity.RoleAggregator},
		},
	}, nil
}
