// Package router proposes commands to, and queries, the leader of any Raft
// group, on this node or another.
//
// Every command is idempotent, so a call follows a change of leader. It is never repeated after
// a timeout or a refusal: those retries belong to package ledgerclient.
//
// A call that fails or is slow starts a probe of all the group's
// members. If the probe finds no leader within downDelay, the group is marked
// down: waiting calls end, and later ones fail at once, until the probe succeeds.
// If only another node reaches the leader, calls pass through that node instead.
// A healthy or unused group costs no background traffic.
package router

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/archiver"
	"github.com/pomona-consortium/pomona/internal/ledger/callerversion"
	"github.com/pomona-consortium/pomona/internal/ledger/placementcache"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/protocodec"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// Options configure a Router. All fields are required.
type Options struct {
	Host *replication.Host
	// Archiver runs every call on Host.
	Archiver *archiver.Archiver
	Dialer   *transport.Dialer
	NodeID   uint64
	// Layout is that of the configuration, without the added groups.
	Layout     sharding.Layout
	Placements *placementcache.Cache
	Callers    *callerversion.Gate
	Admission  *admission.Controller
	Logger     *slog.Logger
	// RestoreID is empty unless the cluster was restored from a backup.
	RestoreID string
}

// Router is safe for concurrent use. Its errors are API errors, and include a
// state machine's rejections.
type Router struct {
	// ctx ends the background work.
	ctx     context.Context
	options Options
	// groups is not modified after New. It also has every decision group that can be added.
	groups    map[sharding.GroupID]*group
	forwarder *forwarder
	window    nodeWindow

	peersMutex sync.RWMutex // guards peers
	peers      map[uint64]*Peer

	awaitedNodes awaitedNodeCache
	owners       *OwnerFinder
	clock        majorityClock
}

// New returns a router that works until ctx ends.
func New(ctx context.Context, options Options) *Router {
	router := &Router{ctx: ctx, options: options, peers: map[uint64]*Peer{}, groups: map[sharding.GroupID]*group{}}
	router.forwarder = newForwarder(gatedHost{options.Archiver, options.Host}, options.NodeID, options.Layout)
	router.forwarder.pacer.Interval, router.forwarder.pacer.RunTick = pacingInterval, options.Host.RunInOnePass
	options.Host.SetDatagramHandler(router.forwarder.handleDatagram)
	for _, id := range options.Layout.AddGroups(budget.MaxDecisionGroupCount - options.Layout.DecisionGroupCount).ListGroups() {
		router.groups[id] = newGroup(router, id)
	}
	router.owners = NewOwnerFinder(router.GetLayout, router.queryOwner)
	return router
}

// FollowLocalReplica adopts each leader that this node's replica of a group
// learns of, until the replica stops.
func (router *Router) FollowLocalReplica(id sharding.GroupID) { router.groups[id].followLocalReplica() }

// GetLayout is [placementcache.Cache.GetLayout]. The count of decision groups can rise.
func (router *Router) GetLayout() sharding.Layout { return router.options.Placements.GetLayout() }

// ListGroups returns every group, in ascending order.
func (router *Router) ListGroups() []sharding.GroupID { return router.GetLayout().ListGroups() }

// IsDown reports whether calls to a group currently fail at once. id need not be valid.
func (router *Router) IsDown(id sharding.GroupID) bool {
	group, found := router.groups[id]
	return found && group.view.Load().isDown
}

// FindLeader returns the node that this router believes to lead a group. id need
// not be valid.
func (router *Router) FindLeader(id sharding.GroupID) (*pomonav1.LedgerNode, bool) {
	if group, found := router.groups[id]; found {
		return router.options.Placements.FindNode(group.view.Load().leaderID)
	}
	return nil, false
}

// ProposeToShard replicates and applies a command.
func (router *Router) ProposeToShard(ctx context.Context, shard uint32, command *statev1.ShardCommand) (*statev1.ShardResult, error) {
	return callGroup(ctx, router, sharding.MakeShardID(shard), peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.ShardResult{})
}

// Call is one command or linearizable query of [Router.RunCalls].
type Call struct {
	GroupID sharding.GroupID
	IsQuery bool
	Request proto.Message
	// Timeout is zero if only the context bounds the call.
	Timeout time.Duration
	// Result must be empty. RunCalls decodes the answer into it, and sets Err.
	Result machineResult
	Err    error
	// AnswerTime is set by RunCalls if Err is nil.
	AnswerTime time.Time
}

// RunCalls runs calls in parallel, and waits for all of them. Those with a Timeout must have the same one, and
// must come last.
func (router *Router) RunCalls(ctx context.Context, calls []Call) {
	pending, set := make([]pendingCall, len(calls)), newCallSet(len(calls))
	hasTimeout, isSampled, endCall := false, IsSampled(ctx), set.endCall
	afterStart, isPaced := ctx.Value(pacingKey{}).(func())
	for index, call := range calls {
		if call.Timeout != 0 && !hasTimeout {
			timeoutCtx, cancel := context.WithTimeout(ctx, call.Timeout)
			defer cancel()
			ctx, hasTimeout = timeoutCtx, true
		}
		pending[index].initialize(ctx, router, &call, endCall)
		pending[index].call.IsSampled, pending[index].call.IsPaced = isSampled, isPaced
		pending[index].startCall(call.Request)
	}
	if isPaced {
		afterStart()
	}
	// A wait ends only with all calls or with its own context, so the earliest deadline comes first.
	for index := range slices.Backward(calls) {
		calls[index].Err = decodeAnswer(calls[index].GroupID, pending[index].waitForAnswer(set), calls[index].Result)
		if calls[index].Err == nil {
			calls[index].AnswerTime = pending[index].resultTime
		}
		if result, isDecision := calls[index].Result.(*statev1.DecisionResult); isDecision && result.Sealed != nil {
			query := calls[index].Request.(*statev1.DecisionQuery)
			calls[index].Err = router.options.Archiver.CompleteQuery(pending[index].ctx, calls[index].GroupID, query, result)
		}
	}
}

// QueryShard runs a linearizable query.
func (router *Router) QueryShard(ctx context.Context, shard uint32, query *statev1.ShardQuery) (*statev1.ShardResult, error) {
	return callGroup(ctx, router, sharding.MakeShardID(shard), peerv1.CallKind_CALL_KIND_QUERY, query, &statev1.ShardResult{})
}

// QueryLocalShard queries this node's replica, whose state is committed but may
// be stale. It fails if the node has no recovered replica, or if the result could show an unarchived enrollment.
func (router *Router) QueryLocalShard(shard uint32, query *statev1.ShardQuery) (*statev1.ShardResult, error) {
	return queryLocalReplica(router, sharding.MakeShardID(shard), query, &statev1.ShardResult{})
}

// ProposeDecision replicates and applies a command.
func (router *Router) ProposeDecision(
	ctx context.Context, id sharding.GroupID, command *statev1.DecisionCommand,
) (*statev1.DecisionResult, error) {
	return callGroup(ctx, router, id, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.DecisionResult{})
}

// QueryDecisions runs a linearizable query.
func (router *Router) QueryDecisions(
	ctx context.Context, id sharding.GroupID, query *statev1.DecisionQuery,
) (*statev1.DecisionResult, error) {
	return callGroup(ctx, router, id, peerv1.CallKind_CALL_KIND_QUERY, query, &statev1.DecisionResult{})
}

// QueryLocalDecisions is like [Router.QueryLocalShard], for a decision group.
func (router *Router) QueryLocalDecisions(id sharding.GroupID, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	return queryLocalReplica(router, id, query, &statev1.DecisionResult{})
}

// ProposeToCatalog replicates and applies a command.
func (router *Router) ProposeToCatalog(ctx context.Context, command *statev1.CatalogCommand) (*statev1.CatalogResult, error) {
	return callGroup(ctx, router, sharding.Catalog, peerv1.CallKind_CALL_KIND_PROPOSE, command, &statev1.CatalogResult{})
}

// QueryCatalog runs a linearizable query.
func (router *Router) QueryCatalog(ctx context.Context, query *statev1.CatalogQuery) (*statev1.CatalogResult, error) {
	return callGroup(ctx, router, sharding.Catalog, peerv1.CallKind_CALL_KIND_QUERY, query, &statev1.CatalogResult{})
}

// QueryLocalCatalog is like [Router.QueryLocalShard], for the catalog.
func (router *Router) QueryLocalCatalog(query *statev1.CatalogQuery) (*statev1.CatalogResult, error) {
	return queryLocalReplica(router, sharding.Catalog, query, &statev1.CatalogResult{})
}

// machineResult is the result of any state machine.
type machineResult interface {
	proto.Message
	GetError() *pomonav1.Error
}

func callGroup[Result machineResult](
	ctx context.Context, router *Router, id sharding.GroupID, kind peerv1.CallKind, request proto.Message, result Result,
) (Result, error) {
	calls := []Call{{GroupID: id, IsQuery: kind == peerv1.CallKind_CALL_KIND_QUERY, Request: request, Result: result}}
	router.RunCalls(ctx, calls)
	return result, calls[0].Err
}

func queryLocalReplica[Result machineResult](router *Router, id sharding.GroupID, query proto.Message, result Result) (Result, error) {
	payload, err := router.options.Archiver.QueryLocal(uint32(id), protocodec.MustMarshal(query))
	if err != nil {
		return result, err
	}
	return result, decodeResult(id, payload, result)
}

func decodeResult(id sharding.GroupID, payload []byte, result machineResult) error {
	if err := protocodec.UnmarshalUnchecked(payload, result); err != nil {
		return fmt.Errorf("parse a result of %s: %w", id, err)
	}
	return apierror.FromDetail(result.GetError())
}
