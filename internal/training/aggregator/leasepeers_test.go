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
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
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
		"exit behind a proxy":     {[]error{nil, fmt.Errorf("CONNECT status is 502 Bad Gateway: %w", syscall.ECONNREFUSED)}, true},
		"firewall":                {[]error{refusal}, false},
		"closed idle connections": {[]error{nil}, false},
		"partition":               {[]error{nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}}, false},
		"partition after a proxy": {[]error{nil, context.DeadlineExceeded}, false},
		"loss of the own network": {[]error{nil, &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}}, false},
		"no file descriptor":      {[]error{nil, &net.OpError{Op: "dial", Err: syscall.EMFILE}}, false},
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

// reportingLedger passes on the incarnations that each successful renewal has reported as stopped.
type reportingLedger struct {
	pomonav1connect.LedgerServiceClient
	reports chan []uint64
}

func (ledger reportingLedger) RenewLease(ctx context.Context, request *pomonav1.RenewLeaseRequest) (*pomonav1.RenewLeaseResponse, error) {
	response, err := ledger.LedgerServiceClient.RenewLease(ctx, request)
	if err == nil && len(request.GetStoppedIncarnations()) > 0 {
		select {
		case ledger.reports <- request.GetStoppedIncarnations():
		case <-ctx.Done():
		}
	}
	return response, err
}

// TestReportOfAStoppedPeerEndsItsAttemptBeforeItsLeaseExpires, of the ledger, has the report's effect.
func TestClosedPortIsReportedToTheLedger(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	var firstIncarnation uint64
	cluster.startAggregator(t, "first", func(started *aggregator) { firstIncarnation = started.incarnation })

	var isClosed atomic.Bool
	conns, connections, reports := make(chan net.Conn, 1), sync.Once{}, make(chan []uint64, 1)
	cluster.startAggregator(t, "second", func(started *aggregator) {
		started.ledger = reportingLedger{started.ledger, reports}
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
	if incarnations := <-reports; !slices.Equal(incarnations, []uint64{firstIncarnation}) {
		t.Errorf("stopped_incarnations is %v, expected only %d", incarnations, firstIncarnation)
	}
}
