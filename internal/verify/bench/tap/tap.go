// Package tap is a TLS-terminating proxy between the aggregators and the trustees. It presents each
// side's identity to the other, forwards every call unchanged, and shows prepares and reveals to an
// Observer. Only a harness that holds all of a deployment's keys can run it.
package tap

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"sync"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// Observer sees the calls to one or more trustees. A call waits for each method, so an observer can
// act at an exact point of a round. Methods are called concurrently, and must not modify a message.
type Observer interface {
	// ObservePrepare is called before the request is forwarded.
	ObservePrepare(ctx context.Context, request *pomonav1.PrepareRoundRequest)
	// ObserveReveal is called before the request is forwarded. If the trustee reveals, the returned
	// function is called before the aggregator gets the response.
	ObserveReveal(ctx context.Context, trusteeIndex int, request *pomonav1.RevealSharesRequest) func(*pomonav1.RevealSharesResponse)
}

// Options configure the tap of one trustee.
type Options struct {
	Deployment     *identity.Deployment
	TrusteeIndex   int
	TrusteeAddress string
	Observer       Observer
	// GetProxyURL, if set, returns the HTTP proxy for the calls made on behalf of an aggregator.
	GetProxyURL func(aggregator identity.Principal) *url.URL
}

// Tap stands in for one trustee.
type Tap struct {
	*transport.Server
	options Options
	trustee identity.Principal

	mutex     sync.Mutex // guards upstreams
	upstreams map[identity.Principal]*upstream
}

// upstream is one aggregator's connection to the real trustee.
type upstream struct {
	pomonav1connect.TrusteeServiceClient
	httpClient *http.Client
}

// Listen binds a free loopback port. The caller must call Serve, and then Close.
func Listen(options Options) (*Tap, error) {
	tap := &Tap{
		options:   options,
		trustee:   options.Deployment.GetManifest().Trustees[options.TrusteeIndex].GetPrincipal(),
		upstreams: map[identity.Principal]*upstream{},
	}
	trusteeIdentity, err := options.Deployment.IssueIdentity(tap.trustee)
	if err != nil {
		return nil, err
	}
	path, handler := pomonav1connect.NewTrusteeServiceHandler(tap, transport.NewHandlerOptions())
	tap.Server, err = transport.Listen("127.0.0.1:0", transport.ServerOptions{
		Identity:    trusteeIdentity,
		Handler:     handler,
		Permissions: transport.Permissions{path: {identity.RoleAggregator}},
	})
	if err != nil {
		return nil, fmt.Errorf("tap of %s: %w", tap.trustee, err)
	}
	return tap, nil
}

// Close closes the port and every connection.
func (tap *Tap) Close() {
	tap.Server.Close()
	tap.mutex.Lock()
	defer tap.mutex.Unlock()
	for _, upstream := range tap.upstreams {
		upstream.httpClient.CloseIdleConnections()
	}
}

func (tap *Tap) getUpstream(ctx context.Context) (*upstream, error) {
	aggregator := transport.GetPrincipal(ctx)
	tap.mutex.Lock()
	defer tap.mutex.Unlock()
	if existing, found := tap.upstreams[aggregator]; found {
		return existing, nil
	}
	aggregatorIdentity, err := tap.options.Deployment.IssueIdentity(aggregator)
	if err != nil {
		return nil, err
	}
	var proxyURL *url.URL
	if tap.options.GetProxyURL != nil {
		proxyURL = tap.options.GetProxyURL(aggregator)
	}
	httpClient := transport.NewDialer(aggregatorIdentity,
		proxyURL).NewControlClient(transport.Peer{Role: identity.RoleTrustee, Name: tap.trustee.Name})
	service := pomonav1connect.NewTrusteeServiceClient(httpClient, transport.FormatURL(tap.options.TrusteeAddress),
		transport.NewClientOptions())
	tap.upstreams[aggregator] = &upstream{service, httpClient}
	return tap.upstreams[aggregator], nil
}

// GetNonce implements pomonav1connect.TrusteeServiceHandler.
func (tap *Tap) GetNonce(ctx context.Context, request *pomonav1.GetNonceRequest) (*pomonav1.GetNonceResponse, error) {
	upstream, err := tap.getUpstream(ctx)
	if err != nil {
		return nil, err
	}
	return upstream.GetNonce(ctx, request)
}

// AddClientKeys implements pomonav1connect.TrusteeServiceHandler.
func (tap *Tap) AddClientKeys(ctx context.Context, request *pomonav1.AddClientKeysRequest) (*pomonav1.AddClientKeysResponse, error) {
	upstream, err := tap.getUpstream(ctx)
	if err != nil {
		return nil, err
	}
	return upstream.AddClientKeys(ctx, request)
}

// PrepareRound implements pomonav1connect.TrusteeServiceHandler.
func (tap *Tap) PrepareRound(ctx context.Context, request *pomonav1.PrepareRoundRequest) (*pomonav1.PrepareRoundResponse, error) {
	upstream, err := tap.getUpstream(ctx)
	if err != nil {
		return nil, err
	}
	tap.options.Observer.ObservePrepare(ctx, request)
	return upstream.PrepareRound(ctx, request)
}

// RevealShares implements pomonav1connect.TrusteeServiceHandler.
func (tap *Tap) RevealShares(ctx context.Context, request *pomonav1.RevealSharesRequest) (*pomonav1.RevealSharesResponse, error) {
	upstream, err := tap.getUpstream(ctx)
	if err != nil {
		return nil, err
	}
	observeResponse := tap.options.Observer.ObserveReveal(ctx, tap.options.TrusteeIndex, request)
	response, err := upstream.RevealShares(ctx, request)
	if err == nil {
		observeResponse(response)
	}
	return response, err
}
