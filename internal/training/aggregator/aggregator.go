// Package aggregator runs the rounds of the studies that it holds a lease on. It keeps no durable
// state: the ledger decides every attempt's outcome, and any aggregator can finish a charged round.
// docs/contributor/rounds.md describes the protocol.
//
// One goroutine renews the lease of each decision group (lease.go), and starts one goroutine for
// each study that the lease covers (study.go). It also ends the lease of a peer that has exited
// (leasepeers.go). A study's goroutine runs every stage of a round, in order:
//
//	schedule.go   wait for a slot, and for a client
//	shed.go       shed the slot if memory is short, or the uploads of all studies do not fit (overload.go)
//	stages.go     open, join, reserve, upload, prepare, commit
//	skip.go       end an evaluation round that cannot have enough hospitals
//	release.go    reveal, unmask, apply the optimizer, release
//
// Clients' requests (service.go, join.go, upload.go) never call a stage. They add to the current attempt
// (attempt.go), and wait for what the study's goroutine publishes there.
package aggregator

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/patient/enrollment"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	// drainTimeout is how long attempts in progress may take once shutdown has begun.
	drainTimeout = 10 * time.Second
	// clientKeyCapacity bounds the verified client keys. An evicted key is requested again.
	clientKeyCapacity = 1 << 19
)

// aggregator holds what all studies share.
type aggregator struct {
	server *transport.Server
	// address is where clients reach server.
	address string
	// incarnation distinguishes this process's leases from those of its predecessors.
	incarnation uint64
	ledger      pomonav1connect.LedgerServiceClient
	trustees    *trusteeDirectory
	shardCount  uint32
	enrollment  *enrollment.Cache
	identity    *identity.Identity
	clientKeys  *identity.ClientKeyCache
	buffers     *roundwire.BufferPool
	overload    overloadDetector
	roundMemory *roundMemory
	// modelMemory bounds the bytes of the models that runners keep between attempts.
	modelMemory *semaphore.Weighted
	refusals    shedding.Log
	stalls      stallDetector
	peers       *peerWatcher
	// evaluationSkipDelay is defaultEvaluationSkipDelay, except in tests.
	evaluationSkipDelay time.Duration

	// runnersByStudy maps a study's name to its *studyRunner.
	runnersByStudy sync.Map
}

// Run serves as an aggregator until ctx ends. It then finishes the attempts in progress, for up to
// 10 s, ends its leases and returns nil.
func Run(ctx context.Context, configuration *config.Config) error {
	if err := configuration.CheckRole(identity.RoleAggregator); err != nil {
		return err
	}
	ledger := ledgerclient.New(configuration.NewDialer(), configuration.LedgerAddresses)
	defer ledger.Close()
	aggregator, err := newAggregator(configuration, ledger)
	if err != nil {
		return err
	}
	return aggregator.runAggregator(ctx)
}

// newAggregator binds the listen address. The caller must then call runAggregator.
func newAggregator(configuration *config.Config, ledger pomonav1connect.LedgerServiceClient) (*aggregator, error) {
	trustees, err := newTrusteeDirectory(configuration.NewDialer(), configuration.Identity.ManifestStore,
		configuration.Aggregator.TrusteeAddresses)
	if err != nil {
		return nil, err
	}
	aggregator := &aggregator{
		address:     configuration.Server.AdvertisedAddress,
		incarnation: drawNonzeroID(),
		ledger:      ledger,
		trustees:    trustees,
		peers:       newPeerWatcher(configuration.NewDialer()),
		identity:    configuration.Identity,
		clientKeys:  identity.NewClientKeyCache(configuration.Identity.ManifestStore, clientKeyCapacity),
		roundMemory: newRoundMemory(memory.GetLimitBytes() / 4),
		modelMemory: semaphore.NewWeighted(memory.GetLimitBytes() / 4),
		buffers:     roundwire.NewBufferPool(roundwire.ComputeBufferBytes(memory.GetLimitBytes())),

		evaluationSkipDelay: defaultEvaluationSkipDelay,
	}
	aggregator.server, err = transport.Listen(configuration.Server.ListenAddress, transport.ServerOptions{
		Identity:     configuration.Identity,
		Handler:      aggregator.newHandler(),
		Permissions:  permissions,
		MaxCallBytes: transport.GetDefaultCallBytes(),
		Refusals:     &aggregator.refusals,
	})
	return aggregator, err
}

func (aggregator *aggregator) runAggregator(ctx context.Context) error {
	defer aggregator.trustees.closeConnections()
	defer aggregator.server.Close()
	layout, err := transport.RetryValue(ctx, transport.RetryPolicy{}, func(ctx context.Context) (*pomonav1.GetLayoutResponse, error) {
		layout, err := aggregator.ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
		// An older ledger would ignore this version's fields, so the aggregator takes no lease from it.
		if version := clusterversion.Normalize(layout.GetClusterVersion()); err == nil && version < clusterversion.Current {
			err = apierror.New(apierror.Unavailable,
				"the cluster has version %d, and this aggregator needs version %d: upgrade every ledger node",
				version, clusterversion.Current)
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("waiting for the ledger", "error", err)
		}
		return layout, err
	})
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return fmt.Errorf("get the ledger's layout: %w", err)
	}
	return aggregator.serveStudies(ctx, layout)
}

// serveStudies runs the server and the leases. The server outlives the leases, because an attempt
// that is draining still receives uploads.
func (aggregator *aggregator) serveStudies(ctx context.Context, layout *pomonav1.GetLayoutResponse) error {
	workCtx, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	defer stopWork()
	aggregator.shardCount = layout.GetShardCount()
	aggregator.enrollment = enrollment.NewCache(workCtx, int(layout.GetShardCount()), aggregator.ledger.GetEnrollment)
	aggregator.prefetchEnrollment()

	drainCtx, startDraining := context.WithCancel(ctx)
	defer startDraining()
	serveResult := make(chan error, 1)
	go func() {
		serveResult <- aggregator.server.Serve(workCtx)
		startDraining()
	}()
	var leases sync.WaitGroup
	set := newLeaseSet()
	leases.Go(func() { set.runTurns(drainCtx) })
	leases.Go(func() { aggregator.trackHeadroom(drainCtx, set) })
	leases.Go(func() {
		aggregator.watchDecisionGroups(drainCtx, layout.GetDecisionGroupCount(), func(decisionGroup uint32) {
			leases.Go(func() { newLease(aggregator, set, decisionGroup).holdLease(workCtx, drainCtx) })
		})
	})
	aggregator.registerMonitoring(ctx)
	slog.Info("aggregator started", "address", aggregator.address, "decision_group_count", layout.GetDecisionGroupCount())

	<-drainCtx.Done()
	slog.Info("aggregator is draining")
	drainTimer := time.AfterFunc(drainTimeout, stopWork)
	defer drainTimer.Stop()
	leases.Wait()
	stopWork()
	aggregator.peers.watches.Wait()
	return <-serveResult
}

// findRunner returns the runner of a study that a client named.
func (aggregator *aggregator) findRunner(study string) (*studyRunner, error) {
	runner, found := aggregator.runnersByStudy.Load(study)
	if !found {
		return nil, newNotLeaseHolderError(study)
	}
	runner.(*studyRunner).recordRequest()
	return runner.(*studyRunner), nil
}

func newNotLeaseHolderError(study string) error {
	return apierror.New(apierror.NotLeaseHolder, "this aggregator holds no lease on study %.80q", study)
}

func drawNonzeroID() uint64 { return rand.Uint64() | 1 }
