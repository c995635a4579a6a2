package aggregator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

func TestPeerCountsAsStoppedOnlyWhenARefusalFollowsAConnection(t *testing.T) {
	refusal, handshakeErr := &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}, fmt.Errorf("%w: %w", transport.ErrHandshake, io.EOF)
	for name, testCase := range map[string]struct {
		// dialErrors has nil for a connection that the peer then closes. The last one repeats.
		dialErrors []error
		isStopped  bool
	}{
		"exit":                    {[]error{nil, refusal}, true},
		"exit during a handshake": {[]error{nil, handshakeErr, refusal}, true},
		"exit behind a proxy":     {[]error{nil, errors.New("CONNECT status is 502 Bad Gateway")}, true},
		"firewall":                {[]error{refusal}, false},
		"closed idle connections": {[]error{nil}, false},
		"partition":               {[]error{nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}}, false},
		"partition after a proxy": {[]error{nil, context.DeadlineExceeded}, false},
		"overload":                {[]error{nil, handshakeErr}, false},
		"failed name server":      {[]error{nil, &net.DNSError{}}, false},
		"restarted proxy":         {[]error{nil, refusal, nil}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				watcher, peers, startTime := newPeerWatcher(nil), []*pomonav1.LeasePeer{{Incarnation: 7}}, time.Now()
				remainingErrors := slices.Clone(testCase.dialErrors)
				watcher.dial = func(context.Context, *pomonav1.LeasePeer) (net.Conn, error) {
					err := remainingErrors[0]
					remainingErrors = remainingErrors[min(1, len(remainingErrors)-1):]
					conn, peerConn := net.Pipe()
					return conn, errors.Join(err, peerConn.Close())
				}
				watcher.watchPeers(t.Context(), peers)
				time.Sleep(leaseDuration)
				if incarnations, _ := watcher.listStopped(peers, startTime); (len(incarnations) > 0) != testCase.isStopped {
					t.Errorf("stopped incarnations are %v, expected a stop to be %t", incarnations, testCase.isStopped)
				}
				if incarnations, _ := watcher.listStopped(peers, startTime.Add(time.Second)); len(incarnations) > 0 {
					t.Error("the stop is reported again after a later renewal")
				}
				// The watch ends by itself, because no further call lists the peer.
				watcher.watches.Wait()
			})
		})
	}
}

// The first aggregator keeps renewing its leases, so only its closed port can end the attempt.
func TestClosedPortEndsALeaseBeforeItExpires(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "first", nil)
	study := cluster.createStudy(t, "moved", threeHospitals, smallParameterCount, nil)
	interrupted := study.waitForAttempt(nil)
	study.joinClients(interrupted, study.clients)

	var isClosed atomic.Bool
	conns, connections := make(chan net.Conn, 1), sync.Once{}
	cluster.startAggregator(t, "second", func(started *aggregator) {
		dial := started.peers.dial
		started.peers.dial = func(ctx context.Context, peer *pomonav1.LeasePeer) (net.Conn, error) {
			if isClosed.Load() {
				return nil, syscall.ECONNREFUSED
			}
			conn, err := dial(ctx, peer)
			if err == nil {
				connections.Do(func() { conns <- conn })
			}
			return conn, err
		}
	})
	conn := <-conns
	isClosed.Store(true)
	_ = conn.Close()
	study.waitForOutcome(interrupted.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_EXPIRED)
	if reason := study.listAttempts()[0].GetReason(); reason != "the aggregator's process exited" {
		t.Errorf("the attempt has reason %q, expected the exit of its aggregator", reason)
	}
}
