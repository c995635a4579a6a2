package agent

import (
	"cmp"
	"context"
	"crypto/sha256"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

const (
	// relayFailureTimeout is how long a relay may be silent before it is bypassed. It leaves half of
	// the default join window for joining directly.
	relayFailureTimeout = 1500 * time.Millisecond
	relayProbeDelay     = 250 * time.Millisecond
	// maxRelayDetectionTime bounds the time in which the probes detect a paused relay, with a margin.
	maxRelayDetectionTime = 3 * relayFailureTimeout / 2
	// A relay is slow while its latest slowProbeCount timed probes each took longer than
	// maxProbeLatency. Several of its messages precede a join, so it could use up the join window.
	timedProbeInterval = time.Second
	maxProbeLatency    = 250 * time.Millisecond
	slowProbeCount     = 2
)

var errRelayFailed = apierror.New(apierror.Unavailable, "the relay has stopped answering")

func getRelayPeer(options Options) transport.Peer {
	return transport.Peer{Role: identity.RoleRelay, Hospital: options.Identity.GetPrincipal().Hospital}
}

// relaySet is a site's failure detector for its hospital's relays. A paused relay looks like a slow
// round to a call that waits in it, so one connection to each relay is pinged for the whole site.
type relaySet struct {
	relays []*relay
	// watch carries the probes and the site's long polls.
	watch *connection
	// startProbes may be called any number of times.
	startProbes, stopProbes func()
}

type relay struct {
	address string
	// probed is closed once the first probe has ended.
	probed chan struct{}
	// session is nil while the relay is not answering.
	session atomic.Pointer[relaySession]
}

// relaySession is a period in which a relay has answered without interruption.
type relaySession struct {
	address string
	// service sends on watch, and requires lifetime or the context that sendCall passes.
	service pomonav1connect.RelayServiceClient
	watch   *connection
	// lifetime is canceled when the session ends.
	lifetime context.Context
	// isSlow keeps new attempts from using the relay, and does not affect those in progress.
	isSlow atomic.Bool
	// manifestSequence is nil unless the latest timed probe has reported one.
	manifestSequence atomic.Pointer[uint64]
}

// isUsable reports whether a new attempt should use session, which may be nil.
func (session *relaySession) isUsable() bool { return session != nil && !session.isSlow.Load() }

// timeProbes maintains isSlow and manifestSequence until the session ends.
func (session *relaySession) timeProbes() {
	for slowCount := 0; transport.Sleep(session.lifetime, timedProbeInterval) == nil; {
		startTime := time.Now()
		response, err := session.service.ProbeRelay(session.lifetime, &pomonav1.ProbeRelayRequest{})
		if err != nil {
			response = &pomonav1.ProbeRelayResponse{}
		}
		session.manifestSequence.Store(response.ManifestSequence)
		if err == nil && time.Since(startTime) <= maxProbeLatency {
			slowCount = 0
		} else {
			slowCount++
		}
		session.isSlow.Store(slowCount >= slowProbeCount)
	}
}

func newRelaySet(options Options) *relaySet {
	client := options.Dialer.NewControlClient(getRelayPeer(options), transport.WithFailureTimeout(relayFailureTimeout))
	set := &relaySet{watch: newConnection(client, options)}
	for _, address := range options.RelayAddresses {
		set.relays = append(set.relays, &relay{address: address, probed: make(chan struct{})})
	}
	ctx, cancel := context.WithCancel(context.Background())
	var probes sync.WaitGroup
	set.startProbes = sync.OnceFunc(func() {
		for _, relay := range set.relays {
			probes.Go(func() { relay.runProbes(ctx, set.watch, cmp.Or(options.Logger, slog.Default())) })
		}
	})
	set.stopProbes = func() {
		cancel()
		probes.Wait()
		set.watch.closeIdle()
	}
	return set
}

// selectRelay returns the usable relay that ranks first for study, or nil. The ranking depends on
// nothing else, so all of a hospital's clients in a study choose the same relay, and studies spread
// over the relays.
func (set *relaySet) selectRelay(ctx context.Context, study string) *relaySession {
	set.startProbes()
	ranked := slices.SortedFunc(slices.Values(set.relays), func(first, second *relay) int {
		firstRank, secondRank := sha256.Sum256([]byte(study+"/"+first.address)), sha256.Sum256([]byte(study+"/"+second.address))
		return slices.Compare(firstRank[:], secondRank[:])
	})
	for _, relay := range ranked {
		select {
		case <-relay.probed:
		case <-ctx.Done():
		}
		if session := relay.session.Load(); session.isUsable() {
			return session
		}
	}
	return nil
}

// hasManifest reports whether some relay has the manifest with sequence, and none has a later one.
func (set *relaySet) hasManifest(sequence uint64) (isReported bool) {
	for _, relay := range set.relays {
		session := relay.session.Load()
		if !session.isUsable() {
			continue
		}
		if reported := session.manifestSequence.Load(); reported != nil {
			if *reported > sequence {
				return false
			}
			isReported = isReported || *reported == sequence
		}
	}
	return isReported
}

// runProbes keeps one probe pending until ctx ends.
func (relay *relay) runProbes(ctx context.Context, watch *connection, logger *slog.Logger) {
	ctx, service := watch.bindRelayService(ctx, relay.address)
	markProbed := sync.OnceFunc(func() { close(relay.probed) })
	for isFirst := true; ; isFirst = false {
		_, err := service.ProbeRelay(ctx, &pomonav1.ProbeRelayRequest{})
		hasAnswered := err == nil
		if hasAnswered {
			lifetime, endSession := context.WithCancel(ctx)
			session := &relaySession{address: relay.address, service: service, watch: watch, lifetime: lifetime}
			relay.session.Store(session)
			go session.timeProbes()
			markProbed()
			for err == nil {
				_, err = service.ProbeRelay(ctx, &pomonav1.ProbeRelayRequest{Wait: true})
			}
			relay.session.Store(nil)
			endSession()
		}
		markProbed()
		if (hasAnswered || isFirst) && ctx.Err() == nil {
			logger.Warn("relay is bypassed until it answers", "relay", relay.address, "error", err)
		}
		if transport.Sleep(ctx, relayProbeDelay) != nil {
			return
		}
	}
}

// sendCall runs call, and cancels it if the session ends.
func (session *relaySession) sendCall(ctx context.Context, call func(context.Context) error) error {
	if session.lifetime.Err() != nil {
		return errRelayFailed
	}
	ctx, cancel := context.WithCancel(context.WithValue(ctx, connectionKey{}, session.watch))
	defer cancel()
	defer context.AfterFunc(session.lifetime, cancel)()
	err := call(ctx)
	if err != nil && session.lifetime.Err() != nil {
		return errRelayFailed
	}
	return err
}

// needsFallback reports whether the aggregator may accept a call that failed at a relay with err.
func needsFallback(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() == nil && (apierror.GetDetail(err) == nil || apierror.IsRetryable(err))
}
