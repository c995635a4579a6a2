package manifestexchange

import (
	"context"
	"net/http"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// unverifiedRefusal is the refusal of a node that has had no answer from the catalog.
const unverifiedRefusal = "neither a peer nor the catalog has verified its manifest since the upgrade"

// synchronizeManifest adopts what the node missed while it was down, and ends the wait in WrapHandler. The polls report errors.
func (exchange *Exchange) synchronizeManifest(ctx context.Context) {
	defer close(exchange.synchronized)
	exchange.exchangeWithAllPeers(ctx)
	_ = exchange.adoptCatalogManifest(ctx)
}

// WrapHandler delays the public API until Run has asked each peer once, for at most pushTimeout, so that a node
// that missed a publication serves no revoked principal. With an unverified manifest, it serves only the calls that supply one,
// and those that give the catalog a leader.
func (exchange *Exchange) WrapHandler(next http.Handler) http.Handler {
	initial := exchange.getManifest()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-exchange.synchronized:
		default:
			select {
			case <-exchange.synchronized:
			case <-request.Context().Done():
			}
			// The transport closes a revoked caller's connection asynchronously.
			if request.Context().Err() != nil || exchange.getManifest() != initial {
				transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "node %d is updating its manifest", exchange.nodeID))
				return
			}
		}
		switch path, refusal := request.URL.Path, exchange.refusal.Load(); {
		case path == pomonav1connect.LedgerServiceGetManifestProcedure:
			exchange.markIsolation(writer.Header(), refusal != nil)
		case path == pomonav1connect.LedgerServiceGetReadinessProcedure && refusal == nil:
			exchange.markIsolation(writer.Header(), false)
		case refusal != nil && *refusal == unverifiedRefusal && isRecoveryCall(request):
		case refusal != nil && path != pomonav1connect.LedgerServicePublishManifestProcedure:
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "node %d does not serve: %s", exchange.nodeID, *refusal))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (exchange *Exchange) markIsolation(header http.Header, isRefusing bool) {
	if exchange.isIsolated.Load() || isRefusing {
		ledgerclient.MarkIsolated(header, ledgerclient.IsolatedFromAllGroups)
	} else if exchange.isIsolatedFromCatalog.Load() {
		ledgerclient.MarkIsolated(header, ledgerclient.IsolatedFromCatalog)
	}
}

// isRecoveryCall reports whether request is one with which the operator finds and excuses a lost node.
func isRecoveryCall(request *http.Request) bool {
	path := request.URL.Path
	return (path == pomonav1connect.LedgerServiceGetStatusProcedure || path == pomonav1connect.LedgerServiceExcuseNodeProcedure) &&
		transport.GetPrincipal(request.Context()).Role == identity.RoleOperator
}
