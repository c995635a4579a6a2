package ledgeridentity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/api/pomona/peer/v1/peerv1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

const (
	surveyInterval = 100 * time.Millisecond
	// conflictDelay precedes the survey that repeats one with a started node. A standby can have the placement
	// of a first node that had not confirmed when it answered.
	conflictDelay   = time.Second
	warningInterval = 10 * time.Second
)

// Guard is a running node's part in the ledger's identity. It is safe for concurrent use.
type Guard struct {
	configuration *config.Config
	dialer        *transport.Dialer
	placements    *placementcache.Cache
	logger        *slog.Logger
	// hasReplicas is true if the data directory had a replica at the start.
	hasReplicas bool
	// record is nil if the data directory has none. refusal is nil while the node serves.
	record   atomic.Pointer[peerv1.InitRecord]
	refusal  atomic.Pointer[string]
	failures chan error
}

// NewGuard fails if the data directory must not serve.
func NewGuard(
	configuration *config.Config, dialer *transport.Dialer, placements *placementcache.Cache, hasReplicas bool, logger *slog.Logger,
) (*Guard, error) {
	if err := checkNotReplaced(configuration); err != nil {
		return nil, err
	}
	record, err := readRecord(configuration)
	if err != nil {
		return nil, err
	}
	guard := &Guard{
		configuration: configuration, dialer: dialer, placements: placements, logger: logger,
		hasReplicas: hasReplicas, failures: make(chan error, 1),
	}
	guard.record.Store(record)
	switch {
	case !guard.isUnconfirmed():
	case record.Nonce == 0:
		return nil, fmt.Errorf("'pomona ledger init' or 'pomona restore apply' has not finished in data_directory %s: repeat it",
			configuration.Server.DataDirectory)
	case placements.GetPlacement().Version == 0:
		return nil, fmt.Errorf("data_directory %s has never served, and has no valid placement: empty it and initialize it again",
			configuration.Server.DataDirectory)
	default:
		guard.refusal.Store(new("its ledger is new, and it has not heard from all first nodes"))
	}
	// A directory of an earlier release has no marker yet.
	if guard.hasStarted() {
		if err := writeMarker(configuration); err != nil {
			logger.Warn("cannot save the marker", "error", err)
		}
	}
	return guard, nil
}

func (guard *Guard) isUnconfirmed() bool {
	record := guard.record.Load()
	return record != nil && len(record.ConfirmedNonces) == 0
}

func (guard *Guard) hasStarted() bool {
	return !guard.isUnconfirmed() && (guard.hasReplicas || guard.placements.GetPlacement().Version > 0)
}

// GetIdentity implements IdentityService.
func (guard *Guard) GetIdentity(context.Context, *peerv1.GetIdentityRequest) (*peerv1.GetIdentityResponse, error) {
	// In this order, a node that has started answers with its confirmed record.
	hasStarted := guard.hasStarted()
	return &peerv1.GetIdentityResponse{
		RestoreId: guard.configuration.Ledger.RestoreID, HasStarted: hasStarted, InitRecord: guard.record.Load(),
	}, nil
}

// GetFatalErrors returns a channel that receives the reason why the node must stop.
func (guard *Guard) GetFatalErrors() <-chan error { return guard.failures }

func (guard *Guard) stopNode(err error) {
	guard.refusal.Store(new(err.Error()))
	select {
	case guard.failures <- err:
	default:
	}
}

// WaitForConfirmation returns true once the node may start its replicas, and false if ctx ends or the node must stop.
//
// The first node to confirm has seen every first node's nonce before any replica of the ledger has started. So a
// directory whose nonce no node has confirmed, although the ledger has started, was initialized afterwards.
func (guard *Guard) WaitForConfirmation(ctx context.Context) bool {
	if !guard.isUnconfirmed() {
		return true
	}
	nonces, err := guard.collectNonces(ctx)
	if err == nil {
		err = guard.saveConfirmation(nonces)
	}
	if err != nil && ctx.Err() == nil {
		guard.stopNode(fmt.Errorf("ledger node %d stopped, and must not use data_directory %s: %w",
			guard.configuration.Ledger.NodeID, guard.configuration.Server.DataDirectory, err))
	}
	return err == nil
}

func (guard *Guard) collectNonces(ctx context.Context) (map[uint64]uint64, error) {
	nodeID, record := guard.configuration.Ledger.NodeID, guard.record.Load()
	var peerIDs []uint64
	nodes := slices.Clone(guard.configuration.Ledger.Nodes)
	for _, node := range guard.placements.GetPlacement().Nodes {
		if node.Id != nodeID {
			peerIDs = append(peerIDs, node.Id)
		}
		// A restore can place nodes that the configuration lacks.
		if _, isListed := guard.configuration.Ledger.FindNode(node.Id); !isListed {
			nodes = append(nodes, config.LedgerNode{ID: node.Id, Address: node.Address})
		}
	}
	// Only a survey of all nodes confirms. While some are awaited, only those are asked.
	var reasons map[uint64]string
	hasConflict, warningTime := false, time.Now().Add(warningInterval)
	for ctx.Err() == nil {
		isComplete := len(reasons) == 0
		answers := surveyNodes(ctx, guard.configuration, nodes, guard.dialer, func(peerID uint64) bool { return isComplete || reasons[peerID] != "" })
		if nonces := answers.findConfirmation(nodeID, record); nonces != nil {
			return nonces, nil
		}
		if startedID := answers.findStartedNode(); startedID != 0 && hasConflict {
			return nil, newStartedLedgerError(startedID)
		} else if hasConflict = startedID != 0; hasConflict {
			reasons = nil
			_ = transport.Sleep(ctx, conflictDelay)
			continue
		}
		nonces, nextReasons := answers.collectNonces(peerIDs, record)
		if !isComplete {
			maps.DeleteFunc(nextReasons, func(peerID uint64, _ string) bool { return reasons[peerID] == "" })
		}
		if reasons = nextReasons; len(reasons) == 0 && isComplete {
			nonces[nodeID] = record.Nonce
			return nonces, nil
		} else if len(reasons) == 0 {
			continue
		}
		guard.refusal.Store(new("its ledger is new, and awaits the first nodes " + formatReasons(reasons)))
		if time.Now().After(warningTime) {
			guard.logger.Warn("a new ledger serves only once all its first nodes run", "awaited", formatReasons(reasons))
			// The next survey is complete, since a node that has answered may have confirmed since.
			reasons, warningTime = nil, time.Now().Add(warningInterval)
		}
		_ = transport.Sleep(ctx, surveyInterval)
	}
	return nil, ctx.Err()
}

func (guard *Guard) saveConfirmation(nonces map[uint64]uint64) error {
	initial, record := proto.CloneOf(guard.placements.GetPlacement()), proto.CloneOf(guard.record.Load())
	record.ConfirmedNonces = nonces
	// A restore or a test cluster has set the ID. So has an earlier call that was interrupted, from the same nonces.
	if initial.LedgerId == 0 {
		for _, nonce := range nonces {
			initial.LedgerId ^= nonce
		}
	}
	if err := errors.Join(guard.placements.MergePlacement(initial), guard.placements.Flush()); err != nil {
		return err
	}
	if err := writeRecord(guard.configuration, record); err != nil {
		return err
	}
	guard.record.Store(record)
	guard.refusal.Store(nil)
	guard.logger.Info("all first nodes have confirmed the new ledger", "ledger_id", identity.LedgerID(initial.LedgerId).String())
	return nil
}

// CheckPeer stops the node for good if a member of its placement serves a later restore. It is for a peer that
// has denied a call, as one with another restore_id does. A rehearsal replaces no ledger.
func (guard *Guard) CheckPeer(ctx context.Context, nodeID uint64) {
	member := placement.FindNode(guard.placements.ListNodes(), nodeID)
	if member == nil || !guard.hasStarted() {
		return
	}
	// Restore IDs sort by time.
	response, err := fetchIdentity(ctx, guard.dialer, nodeID, member.Address)
	if err == nil && response.HasStarted && !IsRehearsal(response.RestoreId) && response.RestoreId > guard.configuration.Ledger.RestoreID {
		err := config.WriteSyncedFile(getDataPath(guard.configuration, replacedFileName), []byte(response.RestoreId), 0o600)
		guard.stopNode(errors.Join(newReplacedError(guard.configuration, response.RestoreId), err))
	}
}

// WrapHandler returns a handler that serves IdentityService, and calls next unless the node or the caller is refused.
func (guard *Guard) WrapHandler(next http.Handler) http.Handler {
	identityPath, identityHandler := peerv1connect.NewIdentityServiceHandler(guard, transport.NewHandlerOptions())
	nodeID := guard.configuration.Ledger.NodeID
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, identityPath) {
			identityHandler.ServeHTTP(writer, request)
		} else if refusal := guard.refusal.Load(); refusal != nil {
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "node %d does not serve: %s", nodeID, *refusal))
		} else if err := guard.checkCall(request, writer.Header()); err != nil {
			transport.WriteError(writer, request, apierror.New(apierror.Unavailable, "node %d does not serve: %v", nodeID, err))
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}
