package transport

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const awaitProcedure = pomonav1connect.AggregatorServiceAwaitAttemptProcedure

// blockingServer holds each admitted call until finishCalls is called.
type blockingServer struct {
	testServer
	limiter     *loadLimiter
	admissions  chan error
	finishCalls func()
	// procedure is that of the next call.
	procedure string
}

func startBlockingServer(t *testing.T, options ServerOptions) *blockingServer {
	t.Parallel()
	finished := make(chan struct{})
	server := &blockingServer{admissions: make(chan error, 1), finishCalls: sync.OnceFunc(func() { close(finished) })}
	server.deployment, server.procedure = identitytest.NewDeployment(t, identity.DeploymentOptions{}), "/TestService/Block"
	options.Identity = identitytest.IssueIdentity(t, server.deployment, "ledger/1")
	options.Permissions = Permissions{server.procedure: identity.ListRoles(), awaitProcedure: identity.ListRoles()}
	options.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		server.admissions <- nil
		<-finished
	})
	var err error
	server.Server, err = Listen("127.0.0.1:0", options)
	checkError(t, err, "")
	server.limiter = server.listener.(tlsListener).limiter
	go func() { _ = server.Serve(t.Context()) }()
	t.Cleanup(server.finishCalls)
	return server
}

// startCall sends a call on a new connection, and returns nil once the server has admitted it.
func (server *blockingServer) startCall(t *testing.T, principal string, bodyBytes int) error {
	client := server.newDialer(t, principal, nil).NewControlClient(ledgerPeer, WithFailureTimeout(time.Minute))
	result, procedure := make(chan error, 1), server.procedure
	go func() {
		if err := postRequest(client, server.GetAddress(), procedure, make([]byte, bodyBytes)); err != nil {
			result <- err
		}
	}()
	select {
	case err := <-server.admissions:
		return err
	case err := <-result:
		return err
	}
}

// checkAdmittedCount starts calls until the first refusal.
func (server *blockingServer) checkAdmittedCount(
	t *testing.T, principal string, bodyBytes, expectedCount int, expectedResource pomonav1.Resource,
) {
	t.Helper()
	for range expectedCount {
		checkError(t, server.startCall(t, principal, bodyBytes), "")
	}
	err := server.startCall(t, principal, bodyBytes)
	if apierror.GetDetail(err).GetResource() != expectedResource || apierror.GetRetryDelay(err) == 0 {
		t.Fatalf("call %d of %s has error %v, expected a refusal for %s", expectedCount+1, principal, err, expectedResource)
	}
}

// waitForAdmission repeats a call while the server refuses it.
func (server *blockingServer) waitForAdmission(t *testing.T, principal string, bodyBytes int) {
	t.Helper()
	checkError(t, Retry(t.Context(), RetryPolicy{MaxAttemptCount: 20}, func(context.Context) error {
		return server.startCall(t, principal, bodyBytes)
	}), "")
}

func TestConnectionsAreBoundedAndSharedFairly(t *testing.T) {
	server := startBlockingServer(t, ServerOptions{MaxConnectionCount: 16})
	server.checkAdmittedCount(t, "client/hospital-0/a", 1, 12, pomonav1.Resource_RESOURCE_CONNECTIONS)
	server.checkAdmittedCount(t, "client/hospital-0/b", 1, 0, pomonav1.Resource_RESOURCE_CONNECTIONS)
	server.checkAdmittedCount(t, "client/hospital-1/a", 1, 6, pomonav1.Resource_RESOURCE_CONNECTIONS)
	server.checkAdmittedCount(t, "ledger/2", 1, 4, pomonav1.Resource_RESOURCE_CONNECTIONS)
	work := server.limiter.refusals.ListShedWork()[0]
	if work.GetMethod() != "Block" || work.GetTenant() != "hospital-0" || work.GetRefusalCount() != 2 {
		t.Errorf("shed work is %v, expected 2 Block calls of hospital-0", work)
	}
	// Idle connections are evicted for new ones.
	server.finishCalls()
	for range 32 {
		server.waitForAdmission(t, "client/hospital-0/a", 1)
	}
}

func TestCallMemoryIsBoundedAndSharedFairly(t *testing.T) {
	const callBytes = 256 << 10
	const bodyBytes = callBytes - callOverheadBytes
	server := startBlockingServer(t, ServerOptions{MaxCallBytes: 25 * callBytes})
	server.checkAdmittedCount(t, "client/hospital-0/a", bodyBytes, 20, pomonav1.Resource_RESOURCE_MEMORY)
	server.checkAdmittedCount(t, "client/hospital-1/a", bodyBytes, 4, pomonav1.Resource_RESOURCE_MEMORY)
	server.finishCalls()
	server.waitForAdmission(t, "client/hospital-0/a", 20*callBytes-callOverheadBytes)
}

// This test shows an open bug, and is expected to fail: long polls count against the same limit as the calls of an attempt.
func TestLongPollsLeaveRoomForOtherCalls(t *testing.T) {
	const maxCallCount = 10
	server := startBlockingServer(t, ServerOptions{MaxCallBytes: maxCallCount * callOverheadBytes})
	otherProcedure := server.procedure
	server.procedure = awaitProcedure
	for range maxCallCount {
		_ = server.startCall(t, "client/hospital-0/a", 0)
	}
	server.procedure = otherProcedure
	err := server.startCall(t, "client/hospital-0/a", 0)
	testutil.ExpectFailure(t, apierror.GetDetail(err).GetResource() == pomonav1.Resource_RESOURCE_MEMORY, "the call has error %v", err)
}

func TestStalledHandshakesNeitherExcludeCallersNorFloodTheLog(t *testing.T) {
	const maxConnectionCount = 64
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	checkError(t, err, "")
	defer logFile.Close()
	server := startBlockingServer(t, ServerOptions{
		MaxConnectionCount: maxConnectionCount, Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	})
	var stalled []net.Conn
	for range 3 * maxConnectionCount {
		conn, err := net.Dial("tcp", server.GetAddress())
		checkError(t, err, "")
		defer conn.Close()
		stalled = append(stalled, conn)
	}
	checkError(t, server.startCall(t, "client/hospital-0/a", 1), "")
	openCount := 0
	for _, conn := range stalled {
		if isSocketIdle(conn) {
			openCount++
		}
	}
	log, err := os.ReadFile(logFile.Name())
	checkError(t, err, "")
	lineCount := strings.Count(string(log), "TLS handshake failed")
	if openCount >= maxConnectionCount || lineCount == 0 || lineCount > 3*loglimit.MaxRecordCount {
		t.Errorf("%d connections are open and %d lines logged, expected fewer than %d, and 1 to %d",
			openCount, lineCount, maxConnectionCount, 3*loglimit.MaxRecordCount)
	}
}
