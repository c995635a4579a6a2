// Package ledger is the ledger node role. A node hosts replicas of Raft groups,
// and serves the whole public API whichever replicas those are.
//
// Its subpackages, from the caller inwards:
//
//	ledgerclient   finds a node that can answer, in the caller's process
//	callerversion  refuses ledger nodes and aggregators of too low a version
//	service        authorizes, validates and redacts each public call
//	admission      decides which calls start while the node is overloaded
//	locator        batches the lookups of studies' states and lease holders
//	coordinator    runs the operations that span groups
//	sharding       numbers the groups, and maps a request to its group
//	router         reaches the leader of any group, and knows which groups are down
//	archiver       archives the groups that the node leads, and withholds results until then
//	state          holds the state machines, which apply the commands
//
// The others work in the background:
//
//	settlement        advances a decision group's clock and delivers its decisions
//	grants            starts, raises and returns the grants of projects
//	placement         decides which nodes hold each group
//	membership        follows the placement: starts, moves and deletes replicas
//	ledgeridentity    keeps a node from serving an emptied, second or replaced ledger
//	placementcache    keeps the nodes and the placement
//	policycache       keeps the policies, so that no round waits for the catalog
//	cachefile         stores those two caches on disk
//	manifestexchange  publishes manifests, and passes them between the nodes
//	keyspaceexport    streams a group's key space to a backup
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/callerversion"
	"github.com/pomona-consortium/pomona/internal/ledger/keyspaceexport"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgeridentity"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ledger/membership"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/service"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/ledger/state/machines"
	"github.com/pomona-consortium/pomona/internal/ledger/state/versioned"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
	"github.com/pomona-consortium/pomona/internal/ops/timerslack"
	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// handoverTimeout bounds each wait for other nodes to take over the leaderships.
const handoverTimeout = time.Second

// archiveFlushTimeout bounds the wait for the archive at a clean stop.
const archiveFlushTimeout = 500 * time.Millisecond

// AbsenceTimeout bounds a clean stop's wait for the record of a node that is already down, which takes about 0.7 s.
const AbsenceTimeout = 2 * time.Second

// AnnouncementTimeout bounds the wait for the witnesses of a clean stop.
const AnnouncementTimeout = time.Second

// The files that a node keeps in its data directory, beside the replicas.
const (
	layoutFileName    = "layout.toml"
	placementFileName = "placement.cache"
	policiesFileName  = "policies.cache"
	excusesFileName   = "excuses.cache"
)

// Run serves until ctx ends, and then returns nil. It returns an error at once
// if the node's storage fails.
func Run(ctx context.Context, configuration *config.Config) error {
	memory.TuneHeap(heapOptions)
	timerslack.SlowMonitorThread()
	return RunWithLogger(ctx, configuration, slog.Default())
}

// RunWithLogger is [Run] for a process that has several nodes.
func RunWithLogger(ctx context.Context, configuration *config.Config, logger *slog.Logger) error {
	return RunWithTiming(ctx, configuration, logger, Timing{ReadClock: time.Now})
}

// Timing lets a test make a node independent of its machine's speed.
type Timing struct {
	// ReadClock is the time source of the decision groups' logical clocks.
	ReadClock func() time.Time
	// GetExtraStopTimeout is nil, or returns what is added to a clean stop's waits for absences and for its witnesses.
	GetExtraStopTimeout func() time.Duration
}

func (timing Timing) extendStopTimeout(timeout time.Duration) time.Duration {
	if timing.GetExtraStopTimeout != nil {
		timeout += timing.GetExtraStopTimeout()
	}
	return timeout
}

// RunWithTiming is [RunWithLogger] with timing.
func RunWithTiming(ctx context.Context, configuration *config.Config, logger *slog.Logger, timing Timing) error {
	return runNode(ctx, configuration, logger, admission.NewController(), timing)
}

func runNode(
	ctx context.Context, configuration *config.Config, logger *slog.Logger, controller *admission.Controller, timing Timing,
) (err error) {
	if err := configuration.CheckRole(identity.RoleLedger); err != nil {
		return err
	}
	if err := ResolveRestoreID(ctx, configuration); err != nil {
		return err
	}
	archiveKey, err := archiver.LoadKey(configuration)
	if err != nil {
		return err
	}
	if err := config.RestrictDirectory(configuration.Server.DataDirectory); err != nil {
		return fmt.Errorf("data_directory: %w", err)
	}
	dialer := configuration.NewDialer()
	placements := openPlacementCache(configuration, logger)
	if version := placements.GetClusterVersion(); version > clusterversion.Current {
		return fmt.Errorf("data_directory %s is at cluster version %d, and this binary has version %d: start a newer release",
			configuration.Server.DataDirectory, version, clusterversion.Current)
	}
	host, err := openHost(configuration, dialer, placements, controller, logger)
	if errors.Is(err, replication.ErrCorrupt) {
		return describeStorageFailure(configuration, err)
	} else if err != nil {
		return fmt.Errorf("open data_directory %s: %w", configuration.Server.DataDirectory, err)
	}
	var running sync.WaitGroup
	var policies *policycache.Cache
	defer func() {
		err = cmp.Or(err, host.CloseAfter(func() {
			running.Wait()
			// The caches log their failures.
			if _ = placements.Flush(); policies != nil {
				_ = policies.Flush()
			}
		}))
	}()
	if err := pinLayout(configuration); err != nil {
		return err
	}
	if err := manifestexchange.AdoptCopy(configuration, true, logger); err != nil {
		return err
	}

	storedGroupIDs, err := host.ListStoredGroups()
	if err != nil {
		return err
	}
	guard, err := ledgeridentity.NewGuard(configuration, dialer, placements, len(storedGroupIDs) > 0, logger)
	if errors.Is(err, replication.ErrCorrupt) {
		return describeStorageFailure(configuration, err)
	} else if err != nil {
		return err
	}

	// The background work outlasts ctx, so that the calls in progress can finish.
	backgroundCtx, stopBackground := context.WithCancel(context.WithoutCancel(ctx))
	defer stopBackground()
	callers := callerversion.NewGate(placements.GetClusterVersion, logger)
	monitoring.Register(ctx, controller)
	running.Go(func() { controller.FollowBacklog(backgroundCtx, host) })
	archives := archiver.New(configuration, archiveKey, host, placements, logger)
	monitoring.Register(ctx, archives)
	running.Go(func() { archives.SampleDisk(backgroundCtx, configuration.Server.DataDirectory) })
	groups := router.New(backgroundCtx, router.Options{
		Host:       host,
		Archiver:   archives,
		Dialer:     dialer,
		NodeID:     configuration.Ledger.NodeID,
		Layout:     configuration.Ledger.GetLayout(),
		RestoreID:  configuration.Ledger.RestoreID,
		Placements: placements,
		Callers:    callers,
		Admission:  controller,
		Logger:     logger,
	})
	policies = policycache.Open(filepath.Join(configuration.Server.DataDirectory, policiesFileName), groups, logger)
	archives.Catalog, archives.Decisions, archives.GetPolicies = groups, groups, policies.GetPolicies
	members := &membership.Manager{
		Archiver:   archives,
		NodeID:     configuration.Ledger.NodeID,
		Host:       host,
		Router:     groups,
		Placements: placements,
		Policies:   policies,
		Logger:     logger,
		Stopping:   ctx.Done(),
		CheckPeer:  guard.CheckPeer,
		ReadClock:  timing.ReadClock,

		ReplacementDelay: configuration.Ledger.GetReplacementDelay(),
	}
	members.LoadExcuses(filepath.Join(configuration.Server.DataDirectory, excusesFileName))
	manifests := manifestexchange.New(configuration, groups, placements, logger)
	running.Go(func() { manifests.Run(backgroundCtx) })

	mux := http.NewServeMux()
	servicePath, serviceHandler := service.NewHandler(
		backgroundCtx, configuration.Identity, dialer, groups, policies, members, manifests, controller)
	mux.Handle(servicePath, manifests.WrapHandler(requireQuorumForCopies(groups, serviceHandler)))
	peerPath, peerHandler := peerv1connect.NewPeerServiceHandler(peerService{groups, policies, members, manifests},
		transport.NewHandlerOptions())
	peerPrefix := router.GetPeerPathPrefix(configuration.Ledger.RestoreID)
	mux.Handle(peerPrefix+peerPath, http.StripPrefix(peerPrefix, peerHandler))
	mux.Handle(peerPrefix+keyspaceexport.Path, keyspaceexport.Handler{Host: host, Router: groups, Logger: logger})
	mux.Handle(replication.PeerPath, host)
	permissions := service.GetPermissions()
	// A node of version 1 calls peerPath, where callers refuses it with both versions.
	for _, path := range []string{
		peerPrefix + peerPath, peerPrefix + keyspaceexport.Path, peerPath, replication.PeerPath,
		peerv1connect.IdentityServiceGetIdentityProcedure,
	} {
		permissions[path] = []identity.Role{identity.RoleLedger}
	}
	server, err := transport.Listen(configuration.Server.ListenAddress, transport.ServerOptions{
		Identity: configuration.Identity, Handler: callers.WrapHandler(guard.WrapHandler(mux)), Permissions: permissions,
		Logger: logger, Refusals: &controller.Log,
	})
	if err != nil {
		return err
	}
	// A replica's request to recover voids the notice of its last clean stop, so none starts unless the node can serve.
	running.Go(func() {
		if guard.WaitForConfirmation(backgroundCtx) {
			members.Run(backgroundCtx)
		}
	})
	registerMonitoring(ctx, host, groups, configuration.Server.DataDirectory, configuration.Identity.GetManifest().DeploymentID.String())
	logger.Info("ledger node is listening",
		"node", configuration.Ledger.NodeID, "address", server.GetAddress(), "placement_version", placements.GetPlacement().Version)

	// Leaders hand over while the node still serves, so that no group waits for an
	// election, and again afterwards, in case one was handed back meanwhile.
	serveCtx, stopServing := context.WithCancel(backgroundCtx)
	defer stopServing()
	defer context.AfterFunc(ctx, func() {
		archives.Flush(archiveFlushTimeout)
		host.ResignLeaderships(handoverTimeout)
		host.WaitForAbsences(timing.extendStopTimeout(AbsenceTimeout))
		stopServing()
	})()
	serveResult := make(chan error, 1)
	go func() { serveResult <- server.Serve(serveCtx) }()
	select {
	case err := <-serveResult:
		host.ResignLeaderships(handoverTimeout)
		announceStop(host, placements, timing)
		return err
	case err := <-guard.GetFatalErrors():
		server.Close()
		<-serveResult
		return err
	case err := <-archives.GetFatalErrors():
		server.Close()
		<-serveResult
		return err
	case err := <-host.GetFatalErrors():
		server.Close()
		<-serveResult
		return describeStorageFailure(configuration, err)
	}
}

func announceStop(host *replication.Host, placements *placementcache.Cache, timing Timing) {
	if placements.GetClusterVersion() >= clusterversion.Third {
		host.AnnounceStop(timing.extendStopTimeout(AnnouncementTimeout))
	}
}

// requireQuorumForCopies refuses the calls that a node can answer from its own copies, unless its ledger is running.
func requireQuorumForCopies(groups *router.Router, next http.Handler) http.Handler {
	checker := &router.QuorumChecker{Router: groups}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case pomonav1connect.LedgerServiceListPoliciesProcedure, pomonav1connect.LedgerServiceResolvePatientsProcedure:
			if err := checker.CheckQuorum(request.Context()); err != nil {
				transport.WriteError(writer, request, err)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// describeStorageFailure adds the operator's next step to err.
func describeStorageFailure(configuration *config.Config, err error) error {
	nodeID, advice := configuration.Ledger.NodeID, "free or replace the disk and start it again"
	if errors.Is(err, versioned.ErrUnsupported) {
		return fmt.Errorf("ledger node %d stopped; keep its data directory and start a newer release: %w", nodeID, err)
	} else if errors.Is(err, replication.ErrCorrupt) {
		advice = "move that directory aside and start it again, without 'pomona ledger init'"
	}
	return fmt.Errorf("ledger node %d stopped, because its storage in %s failed; %s, and it will recover from its peers: %w",
		nodeID, configuration.Server.DataDirectory, advice, err)
}

// peerService implements [peerv1connect.PeerServiceHandler].
type peerService struct {
	*router.Router
	*policycache.Cache
	*membership.Manager
	*manifestexchange.Exchange
}

func getStorageConfig(configuration *config.Config) replication.StorageConfig {
	// A restored cluster accepts neither the disks nor the Raft connections of the cluster that it replaces.
	deploymentID := configuration.Identity.GetManifest().DeploymentID.String()
	if restoreID := configuration.Ledger.RestoreID; restoreID != "" {
		deploymentID += "+restore_id=" + restoreID
	}
	return replication.StorageConfig{
		DataDirectory: configuration.Server.DataDirectory,
		DeploymentID:  deploymentID,
		NodeID:        configuration.Ledger.NodeID,
	}
}

func openHost(
	configuration *config.Config, dialer *transport.Dialer, placements *placementcache.Cache, controller *admission.Controller,
	logger *slog.Logger,
) (*replication.Host, error) {
	return replication.Open(replication.Config{
		StorageConfig: getStorageConfig(configuration),
		GetOpenFunc: func(groupID uint32) statestore.OpenFunc {
			return func(store statestore.Store) (statestore.StateMachine, error) {
				return openStateMachine(sharding.GroupID(groupID), store)
			}
		},
		GetBarrierFunc: archiver.GetBarrierFunc,
		ResolveAddress: func(nodeID uint64) (string, bool) {
			node, found := placements.FindNode(nodeID)
			return node.GetAddress(), found
		},
		Dial: func(ctx context.Context, nodeID uint64, address string) (net.Conn, error) {
			return dialer.DialBulk(ctx, address, transport.ExpectLedgerNode(nodeID))
		},
		AuthenticatePeer: func(request *http.Request) (uint64, error) {
			principal := transport.GetPrincipal(request.Context())
			nodeID, isLedgerNode := principal.GetLedgerNodeID()
			if !isLedgerNode {
				return 0, fmt.Errorf("peer is %s, expected a ledger node", principal)
			}
			return nodeID, nil
		},
		AddHeaders:        placements.SetLedgerHeader,
		Logger:            logger,
		GetClusterVersion: placements.GetClusterVersion,
		HasRefusedSince:   controller.HasRefusedLoadSince,
		IsQuorumDistant:   controller.IsQuorumDistant,
		SameBootDirectory: configuration.Ledger.SameBootDirectory,
	})
}

func openStateMachine(id sharding.GroupID, store statestore.Store) (statestore.StateMachine, error) {
	machine, err := machines.Open(id, store, func(err error) { storage.Fail("%s: %w", id, err) })
	if err != nil {
		return nil, err
	}
	if shard, isShard := machine.StateMachine.(*budget.Shard); isShard {
		shard.AdviseColumns = moveColumnsToHugePages
	}
	return machine, nil
}
