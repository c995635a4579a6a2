package service

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/ops/health"
)

const (
	// aggregatorProbeTimeout exceeds the 2 s for which an aggregator waits for its trustees.
	aggregatorProbeTimeout = 3 * time.Second
	readinessLifetime      = time.Second
)

// readinessCache limits a node to one survey of the cluster in readinessLifetime, however many hospitals
// and researchers call GetReadiness. The mutex guards the other fields. It is held during a survey, whose
// duration is bounded, so that concurrent callers share the result.
type readinessCache struct {
	mutex      sync.Mutex
	problems   []string
	expiryTime time.Time
}

// GetReadiness implements LedgerService.
func (service *Service) GetReadiness(
	ctx context.Context, _ *pomonav1.GetReadinessRequest,
) (*pomonav1.GetReadinessResponse, error) {
	cache := &service.readiness
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Now().After(cache.expiryTime) {
		// A survey that ended with its caller would report every server as failed to the other callers.
		status, err := service.GetStatus(context.WithoutCancel(ctx), &pomonav1.GetStatusRequest{ProbeAggregators: true})
		if err != nil {
			return nil, err
		}
		cache.problems, cache.expiryTime = health.NewReport(status).RoundProblems, time.Now().Add(readinessLifetime)
	}
	return &pomonav1.GetReadinessResponse{Problems: cache.problems, TimeUnixMs: time.Now().UnixMilli()}, nil
}

// leaseHolder is an aggregator, with the address that it gives to agents.
type leaseHolder struct{ name, address string }

// probeClients carries the health probes. Each client accepts only its own aggregator, because a copied
// configuration can advertise the address of another.
type probeClients struct {
	dialer *transport.Dialer
	// clientsByName maps an aggregator's name to its *http.Client.
	clientsByName sync.Map
}

func (clients *probeClients) getClient(name string) *http.Client {
	client, found := clients.clientsByName.Load(name)
	if !found {
		client, _ = clients.clientsByName.LoadOrStore(name, clients.dialer.NewControlClient(transport.Peer{Role: aggregator, Name: name}))
	}
	return client.(*http.Client)
}

func (clients *probeClients) closeIdleConnections() {
	for _, client := range clients.clientsByName.Range {
		client.(*http.Client).CloseIdleConnections()
	}
}

// probeAggregators calls each distinct holder once, in parallel. It reorders holders.
func (service *Service) probeAggregators(ctx context.Context, holders []leaseHolder) []*pomonav1.AggregatorStatus {
	ctx, cancel := context.WithTimeout(ctx, aggregatorProbeTimeout)
	defer cancel()
	slices.SortFunc(holders, func(a, b leaseHolder) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.address, b.address))
	})
	holders = slices.Compact(holders)
	statuses := make([]*pomonav1.AggregatorStatus, len(holders))
	var running sync.WaitGroup
	for index, holder := range holders {
		running.Go(func() { statuses[index] = service.probeAggregator(ctx, holder) })
	}
	running.Wait()
	return statuses
}

func (service *Service) probeAggregator(ctx context.Context, holder leaseHolder) *pomonav1.AggregatorStatus {
	stub := pomonav1connect.NewAggregatorHealthServiceClient(
		service.probeClients.getClient(holder.name), transport.FormatURL(holder.address), transport.NewClientOptions())
	// The second attempt replaces a connection that the aggregator has closed.
	response, err := transport.RetryValue(ctx, transport.RetryPolicy{MaxAttemptCount: 2},
		func(ctx context.Context) (*pomonav1.GetAggregatorHealthResponse, error) {
			return stub.GetAggregatorHealth(ctx, &pomonav1.GetAggregatorHealthRequest{})
		})
	status := &pomonav1.AggregatorStatus{Name: holder.name, Address: holder.address, Health: response}
	// A release without the procedure answers with one of these codes.
	code := connect.CodeOf(err)
	if err != nil && code != connect.CodePermissionDenied && code != connect.CodeUnimplemented {
		status.Error = err.Error()
	}
	return status
}
