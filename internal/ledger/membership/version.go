package membership

import (
	"context"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// raiseClusterVersion is the work of the catalog's leader until the cluster has this binary's version.
//
// The catalog accepts the command only at the placement version that was read before the survey. The survey
// has then covered every node that has a replica or can get one.
func (manager *Manager) raiseClusterVersion(ctx context.Context, _ sharding.GroupID, _ uint64) {
	var warningTime time.Time
	for ctx.Err() == nil && manager.Placements.GetClusterVersion() < clusterversion.Current {
		raise := &statev1.RaiseClusterVersion{
			ClusterVersion: clusterversion.Current,
			BaseVersion:    manager.Placements.GetPlacement().Version,
		}
		if awaited := manager.Router.ListAwaitedNodes(ctx); len(awaited) == 0 {
			operation := &statev1.CatalogCommand_RaiseClusterVersion{RaiseClusterVersion: raise}
			if _, err := manager.proposeChange(ctx, &statev1.CatalogCommand{Operation: operation}); err == nil {
				manager.Logger.Info("raised the cluster version", "version", raise.ClusterVersion)
			}
		} else if time.Now().After(warningTime) {
			manager.Logger.Warn("the cluster version cannot rise yet", "version", raise.ClusterVersion, "awaited", awaited)
			warningTime = time.Now().Add(warningInterval)
		}
		_ = transport.Sleep(ctx, retryInterval)
	}
}

// followClusterVersion is the work of every group's leader, so that an idle group enters each version too.
func (manager *Manager) followClusterVersion(ctx context.Context, id sharding.GroupID, _ uint64) {
	for ctx.Err() == nil {
		_, changed := manager.Placements.WatchPlacement()
		var retry <-chan time.Time
		if manager.Router.EnterClusterVersion(ctx, id) != nil {
			retry = time.After(retryInterval)
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}
