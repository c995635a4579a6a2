package relay

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const probeTimeout = 5 * time.Second

// circuitBreaker fails calls at once while the relay has no route to one peer. The clients then use their own routes, and
// do not each wait for the relay's timeout. It is safe for concurrent use.
type circuitBreaker struct {
	// lifetime bounds the probes.
	lifetime context.Context
	peer     string
	// probePeer returns an error without a detail if the peer does not answer.
	probePeer         func(context.Context) error
	isOpen, isProbing atomic.Bool
}

// sendCall returns the error of call, or of the open breaker. Each refusal starts a probe, unless one is in progress.
func (breaker *circuitBreaker) sendCall(ctx context.Context, call func() error) error {
	if breaker.isOpen.Load() {
		breaker.startProbe()
		return apierror.New(apierror.Unavailable, "the relay cannot reach %s", breaker.peer)
	}
	err := call()
	if !isAnswer(err) && !errors.Is(ctx.Err(), context.Canceled) && !breaker.isOpen.Swap(true) {
		slog.Warn("clients are sent to their own route", "peer", breaker.peer, "error", err)
		breaker.startProbe()
	}
	return err
}

func (breaker *circuitBreaker) startProbe() {
	if breaker.isProbing.Swap(true) {
		return
	}
	go func() {
		defer breaker.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(breaker.lifetime, probeTimeout)
		defer cancel()
		if isAnswer(breaker.probePeer(ctx)) {
			breaker.isOpen.Store(false)
		}
	}()
}

func isAnswer(err error) bool { return err == nil || apierror.GetDetail(err) != nil }

// getBreaker returns the breaker of an aggregator that the ledger has named for study.
func (relay *relay) getBreaker(address, study string) *circuitBreaker {
	breaker, _ := relay.breakersByAddress.LoadOrStore(address, &circuitBreaker{
		lifetime: relay.lifetime, peer: "the aggregator at " + address,
		probePeer: func(ctx context.Context) error { return roundwire.OpenConnections(ctx, address, study, relay.control) },
	})
	return breaker.(*circuitBreaker)
}
