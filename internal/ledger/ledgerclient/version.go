package ledgerclient

import (
	"context"
	"errors"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

// ErrClusterVersion reports a field of a request that has no effect at the cluster's version.
var ErrClusterVersion = errors.New("repeat the call once the operator has upgraded every ledger node")

// requireClusterVersion fails if the ledger would accept a request, but not enforce its field. A ledger of a
// later version than the first refuses an unknown field itself.
func (client *Client) requireClusterVersion(ctx context.Context, field string, minVersion uint32) error {
	layout, err := client.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if version := clusterversion.Normalize(layout.GetClusterVersion()); err == nil && version < minVersion {
		return fmt.Errorf("%s needs cluster version %d, but the cluster has version %d: %w",
			field, minVersion, version, ErrClusterVersion)
	}
	return err
}

// checkMergeVersion precedes each merge that is sent to node. A node of version 2 would accept the merge that the
// upgraded ones refuse, without the checks of version 3.
func checkMergeVersion(ctx context.Context, node stub) error {
	layout, err := node.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if version := clusterversion.Normalize(layout.GetClusterVersion()); err == nil && version < clusterversion.Third {
		return apierror.New(apierror.Unavailable, "a merge needs cluster version %d, but the cluster has version %d: %v",
			clusterversion.Third, version, ErrClusterVersion)
	}
	return err
}
