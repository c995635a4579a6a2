// Package relay stands between one hospital's clients and the aggregators, so that one vector each
// way crosses the WAN in a round. docs/hospital/relays.md describes the protocol.
//
// A relay holds no secret and no durable state, and nothing depends on it: each client keeps its
// request until the aggregator's own answer has come back, and sends it directly after any failure.
//
//	locate.go    batches of lookups in the ledger
//	study.go     the lease holder, and the one long poll for its attempts
//	breaker.go   immediate failures while a peer is unreachable
//	attempt.go   one announced attempt
//	model.go     the one download of each model version
//	join.go      batches of joins
//	keys.go      the cache of signed keys
//	sum.go       sums of masked vectors, and when they are forwarded
package relay

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/ledger/locator"
	"github.com/pomona-consortium/pomona/internal/net/shedding"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/ops/memory"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// shutdownTimeout is short because the sooner its connections close, the sooner clients go direct.
const shutdownTimeout = 50 * time.Millisecond

var permissions = transport.Permissions{
	pomonav1connect.AggregatorServiceAwaitAttemptProcedure:   {identity.RoleClient},
	pomonav1connect.AggregatorServiceAwaitModelProcedure:     {identity.RoleClient},
	pomonav1connect.AggregatorServiceJoinProcedure:           {identity.RoleClient},
	pomonav1connect.AggregatorServiceGetClientKeysProcedure:  {identity.RoleClient},
	pomonav1connect.AggregatorServicePostponeUploadProcedure: {identity.RoleClient},
	pomonav1connect.RelayServiceConnectStudyProcedure:        {identity.RoleClient},
	pomonav1connect.RelayServiceAwaitSumProcedure:            {identity.RoleClient},
	pomonav1connect.RelayServiceLocateStudiesProcedure:       {identity.RoleClient},
	pomonav1connect.RelayServiceProbeRelayProcedure:          {identity.RoleClient, identity.RoleHospital},
	roundwire.ModelPattern:                                   {identity.RoleClient},
	roundwire.UploadPattern:                                  {identity.RoleClient},
}

// relay holds what all studies share.
type relay struct {
	// lifetime bounds the calls that belong to no single client's request.
	lifetime    context.Context
	incarnation uint64
	manifests   *identity.ManifestStore
	locator     *locator.Locator
	// control and vectors reach any aggregator, and add to traffic.
	control, vectors *http.Client
	traffic          roundwire.TrafficCounter
	keys             keyCache
	buffers          *roundwire.BufferPool
	refusals         shedding.Log
	// modelMemory bounds the bytes of downloaded models, and sumMemory those of the sums that are open or being forwarded.
	modelMemory, sumMemory *semaphore.Weighted
	// studiesByName maps the name of each study that the ledger has confirmed to its *study.
	studiesByName sync.Map
	// breakersByAddress maps an aggregator's address to its *circuitBreaker.
	breakersByAddress sync.Map
}

// Run serves as a relay until ctx ends, and then returns nil.
func Run(ctx context.Context, configuration *config.Config) error {
	if err := configuration.CheckRole(identity.RoleRelay); err != nil {
		return err
	}
	dialer, aggregatorPeer := configuration.NewDialer(), transport.Peer{Role: identity.RoleAggregator}
	ledger := ledgerclient.New(dialer, configuration.LedgerAddresses)
	defer ledger.Close()
	control, vectors := dialer.NewControlClient(aggregatorPeer), dialer.NewVectorClient(aggregatorPeer)
	defer control.CloseIdleConnections()
	defer vectors.CloseIdleConnections()

	relay := &relay{
		lifetime: ctx, incarnation: rand.Uint64(), manifests: configuration.Identity.ManifestStore,
		locator: newLocator(ctx, ledger), buffers: roundwire.NewBufferPool(roundwire.ComputeBufferBytes(memory.GetLimitBytes())),
		modelMemory: semaphore.NewWeighted(memory.GetLimitBytes() / 4), sumMemory: semaphore.NewWeighted(memory.GetLimitBytes() / 4),
	}
	relay.control, relay.vectors = countTraffic(*control, &relay.traffic), countTraffic(*vectors, &relay.traffic)
	server, err := transport.Listen(configuration.Server.ListenAddress, transport.ServerOptions{
		Identity:        configuration.Identity,
		Handler:         relay.newHandler(),
		Permissions:     permissions,
		Hospital:        configuration.Identity.GetPrincipal().Hospital,
		MaxCallBytes:    transport.GetDefaultCallBytes(),
		Refusals:        &relay.refusals,
		ShutdownTimeout: shutdownTimeout,
	})
	if err != nil {
		return err
	}
	relay.registerMonitoring(ctx)
	slog.Info("relay started", "address", server.GetAddress())
	return server.Serve(ctx)
}

func (relay *relay) newHandler() http.Handler {
	mux, sizeLimit := http.NewServeMux(), connect.WithReadMaxBytes(roundwire.MaxRequestBytes)
	mux.Handle(pomonav1connect.NewAggregatorServiceHandler(relay, transport.NewHandlerOptions(), sizeLimit))
	mux.Handle(pomonav1connect.NewRelayServiceHandler(relay, transport.NewHandlerOptions(), sizeLimit))
	mux.HandleFunc(roundwire.ModelPattern, relay.serveModel)
	mux.HandleFunc(roundwire.UploadPattern, relay.serveUpload)
	return mux
}

// maxManifestConfirmationAge allows for one slow poll of the ledger.
const maxManifestConfirmationAge = 5 * time.Second

// ProbeRelay implements pomonav1connect.RelayServiceHandler.
func (relay *relay) ProbeRelay(ctx context.Context, request *pomonav1.ProbeRelayRequest) (*pomonav1.ProbeRelayResponse, error) {
	if request.GetWait() {
		if err := transport.Sleep(ctx, roundwire.AwaitTimeout); err != nil {
			return nil, err
		}
	}
	response := &pomonav1.ProbeRelayResponse{
		Incarnation: relay.incarnation,
		TotalBytes:  relay.traffic.TotalBytes.Load(),
		UploadBytes: relay.traffic.UploadBytes.Load(),
		ModelBytes:  relay.traffic.ModelBytes.Load(),
	}
	// Agents skip their own polls on this report, which a relay that the ledger refuses must therefore not make.
	if relay.manifests.IsConfirmedSince(time.Now().Add(-maxManifestConfirmationAge)) {
		response.ManifestSequence = new(relay.manifests.GetManifest().Sequence)
	}
	return response, nil
}

func countTraffic(client http.Client, counter *roundwire.TrafficCounter) *http.Client {
	client.Transport = countingTransport{counter, client.Transport}
	return &client
}

type countingTransport struct {
	counter *roundwire.TrafficCounter
	next    http.RoundTripper
}

func (transport countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return transport.counter.SendRequest(transport.next, request, request.ContentLength)
}
