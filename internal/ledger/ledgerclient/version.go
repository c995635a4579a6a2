package ledgerclient

import (
	"context"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// requireCompatibleLedger returns a function that calls send only once the ledger is known to have a compatible version. It is
// for the calls that a ledger of version 1 or 2 would accept, but apply without some of their fields or checks.
func requireCompatibleLedger[Request, Response any](
	client *Client, send func(stub, context.Context, Request) (Response, error),
) func(stub, context.Context, Request) (Response, error) {
	return func(node stub, ctx context.Context, request Request) (response Response, err error) {
		// The cluster version never falls, so one check suffices.
		if !client.isLedgerCompatible.Load() {
			layout, err := node.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
			if err != nil {
				return response, err
			}
			if version := clusterversion.Normalize(layout.ClusterVersion); version < clusterversion.MinCompatible {
				return response, apierror.New(apierror.Unavailable,
					"the ledger has version %d, but this program has version %d and requires at least version %d: upgrade every ledger node",
					version, clusterversion.Current, clusterversion.MinCompatible)
			}
			client.isLedgerCompatible.Store(true)
		}
		return send(node, ctx, request)
	}
}
