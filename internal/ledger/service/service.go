// Package service implements the public LedgerService on one ledger node. It
// authorizes and validates each call, turns it into commands and queries of the
// state machines, and removes from the answer what the caller may not see.
package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/archive"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/admission"
	"github.com/pomona-consortium/pomona/internal/ledger/coordinator"
	"github.com/pomona-consortium/pomona/internal/ledger/grants"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/manifestexchange"
	"github.com/pomona-consortium/pomona/internal/ledger/membership"
	"github.com/pomona-consortium/pomona/internal/ledger/policycache"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ledger/state/budget"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// callTimeout bounds a call whose own deadline is later. It is below the time
// for which a decision group keeps a staged value.
const callTimeout = 25 * time.Second

// getCallTimeout lets a release finish wherever its commit did, although it stages up to three times the bytes.
func getCallTimeout(procedure string) time.Duration {
	switch procedure {
	case pomonav1connect.LedgerServiceReleaseModelProcedure:
		return 4 * callTimeout
	case pomonav1connect.LedgerServiceUpdateArchiveProcedure:
		return archive.UpdateTimeout
	}
	return callTimeout
}

// Service implements [pomonav1connect.LedgerServiceHandler].
type Service struct {
	identity   *identity.Identity
	router     *router.Router
	shardCount int
	// getLayout is [router.Router.GetLayout].
	getLayout   func() sharding.Layout
	policies    *policycache.Cache
	members     *membership.Manager
	manifests   *manifestexchange.Exchange
	coordinator *coordinator.Coordinator
	admission   *admission.Controller
	grants      *grants.Reconciler
	// definitionsByStudy maps the name of an existing study to its *studyDefinition.
	definitionsByStudy sync.Map
	// locatorsByGroup maps the sharding.GroupID of a decision group to its *locator.Locator.
	locatorsByGroup sync.Map
	// hasSaltKey is indexed by decision group, and is true once the group is known to have its key.
	hasSaltKey   [budget.MaxDecisionGroupCount]atomic.Bool
	probeClients *probeClients
	readiness    readinessCache
	// batchGoroutines runs the calls of batches.
	batchGoroutines memory.GoroutinePool
}

// NewHandler returns the service and its path. The server must enforce
// [GetPermissions]. Background work ends with ctx.
func NewHandler(
	ctx context.Context, nodeIdentity *identity.Identity, dialer *transport.Dialer, router *router.Router,
	policies *policycache.Cache, members *membership.Manager, manifests *manifestexchange.Exchange,
	controller *admission.Controller,
) (string, http.Handler) {
	service := &Service{
		identity:    nodeIdentity,
		router:      router,
		shardCount:  router.GetLayout().ShardCount,
		getLayout:   router.GetLayout,
		policies:    policies,
		members:     members,
		manifests:   manifests,
		coordinator: coordinator.New(ctx, router),
		grants:      &grants.Reconciler{Groups: router, MergePolicies: policies.MergePolicies},
	}
	service.probeClients = &probeClients{dialer: dialer}
	context.AfterFunc(ctx, service.probeClients.closeIdleConnections)
	service.admission = controller
	servicePath, handler := pomonav1connect.NewLedgerServiceHandler(
		service,
		transport.NewHandlerOptions(),
		connect.WithInterceptors(monitoring.NewCallInterceptor(ctx), connect.UnaryInterceptorFunc(decodeLargeBody),
			connect.UnaryInterceptorFunc(service.interceptCall)),
	)
	limiter := newMemoryLimiter(withholdLargeBodies(handler), service.admission, roundMemoryBytes, finishingMemoryBytes, otherMemoryBytes)
	return servicePath, service.admitBeforeReading(limiter)
}

// interceptCall bounds a call's time, admits it, and names the leader that would have saved a hop.
func (service *Service) interceptCall(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := checkKnownFields(ctx, request.Any()); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, getCallTimeout(request.Spec().Procedure))
		defer cancel()
		var response connect.AnyResponse
		method := path.Base(request.Spec().Procedure)
		cost, err := service.admitDecodedCall(ctx, method, request.Any())
		if err == nil {
			response, err = next(ctx, request)
			endRoundAdmission(ctx, method)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, apierror.New(apierror.Unavailable, "%s did not finish in time", request.Spec().Procedure)
		}
		layout := service.getHintLayout(request.Any())
		group := layout.FindGroup(request.Any())
		if err != nil {
			if err = redactError(ctx, err); apierror.GetReason(err) == apierror.Unavailable && service.router.IsDown(group) {
				return nil, ledgerclient.MarkGroupDown(err)
			}
			return nil, err
		}
		service.recordRoundCost(request.Any(), cost)
		if leader, found := service.router.FindLeader(group); found {
			ledgerclient.Hint{Layout: layout, LeaderAddress: leader.Address}.WriteHeader(response.Header())
		} else if _, isPoll := request.Any().(*pomonav1.GetManifestRequest); isPoll {
			ledgerclient.WriteAnnouncement(response.Header(), service.members.Placements.ListNewestAddresses(ledgerclient.MaxAnnouncedCount))
		} else if leader, found := service.findDistantLeader(layout); found {
			ledgerclient.WriteNearNode(response.Header(), leader.Address)
		}
		return response, nil
	}
}

// findDistantLeader returns the leader of a random decision group, if that is at another site. A call needs the leaders for each
// of its steps, so wherever its caller is, a node beside them crosses between sites least often: at most once.
func (service *Service) findDistantLeader(layout sharding.Layout) (*pomonav1.LedgerNode, bool) {
	if !service.admission.IsQuorumDistant() {
		return nil, false
	}
	leader, found := service.router.FindLeader(sharding.MakeDecisionGroupID(rand.Uint32N(uint32(layout.DecisionGroupCount))))
	self, _ := service.members.Placements.FindNode(service.members.NodeID)
	return leader, found && leader.Zone != self.GetZone()
}

// asInvalidArgument returns nil if err is nil.
func asInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "%v", err)
}

func checkLength(field string, length, minLength, maxLength int) error {
	if length < minLength || length > maxLength {
		return apierror.New(apierror.InvalidArgument, "%s has length %d, expected %d to %d", field, length, minLength, maxLength)
	}
	return nil
}

func checkIndex(field string, index uint32, count int) error {
	if int(index) >= count {
		return apierror.New(apierror.InvalidArgument, "%s is %d, expected 0 to %d", field, index, count-1)
	}
	return nil
}
