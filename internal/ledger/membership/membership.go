// Package membership makes a ledger node follow the placement.
//
//	watch.go     every node learns the catalog's content from a few others
//	replicas.go  every node runs the replicas that the placement gives it
//	move.go      each group's leader makes its Raft members match the placement,
//	             and the catalog's leader plans the next moves
//	replace.go   the catalog's leader replaces the nodes that stay unreachable
//	operator.go  the operator's changes of the nodes
//	growth.go    the operator's addition of decision groups, which the catalog's leader completes
//	excuse.go    the operator's excuses, which every node stores and passes on
//
// No move keeps state outside the catalog and the Raft groups, and each step can be
// repeated, so a successor continues after a crash at any point.
package membership

import (
	"context"
	"log/slog"
	"sync"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/replication"
)

const (
	catalogTimeout = 5 * time.Second
	// retryInterval separates two attempts at a step.
	retryInterval = 200 * time.Millisecond
)

// Manager is one node's part in membership. All exported fields are required, and so is [Manager.LoadExcuses].
type Manager struct {
	NodeID     uint64
	Host       *replication.Host
	Router     *router.Router
	Placements *placementcache.Cache
	Policies   *policycache.Cache
	Archiver   *archiver.Archiver
	Logger     *slog.Logger
	// CheckPeer is called for a node that has denied a poll.
	CheckPeer func(ctx context.Context, nodeID uint64)
	// Stopping is closed when the node starts to shut down.
	Stopping <-chan struct{}
	// ReadClock is the time source of the decision groups' logical clocks.
	ReadClock func() time.Time
	// ReplacementDelay is how long a node must be unreachable before its replicas move to others.
	ReplacementDelay time.Duration

	excuses excuses
}

// Run works until ctx ends.
func (manager *Manager) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { manager.watchParent(ctx) })
	running.Go(func() { manager.watchRandomPeers(ctx) })
	running.Go(func() { manager.Archiver.Run(ctx) })
	manager.runReplicas(ctx)
	running.Wait()
}

var getPlacementQuery = &statev1.CatalogQuery{Operation: &statev1.CatalogQuery_GetPlacement{GetPlacement: &statev1.GetPlacement{}}}

// fetchPlacement updates the cache with a linearizable read.
func (manager *Manager) fetchPlacement(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	result, err := manager.Router.QueryCatalog(ctx, getPlacementQuery)
	manager.mergeCatalog(result.GetPlacement(), nil)
	return err
}

// proposeChange updates the cache with the command's result.
func (manager *Manager) proposeChange(ctx context.Context, command *statev1.CatalogCommand) (*statev1.Placement, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	result, err := manager.Router.ProposeToCatalog(ctx, command)
	manager.mergeCatalog(result.GetPlacement(), nil)
	return result.GetPlacement(), err
}
