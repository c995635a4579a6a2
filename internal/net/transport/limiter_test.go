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
	"sync/atomic"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/ops/loglimit"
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
	// idleTime is that of the next call of awaitProcedure.
	idleTime atomic.Int64
}

func startBlockingServer(t *testing.T, options ServerOptions) *blockingServer {
	t.Parallel()
	finished := make(chan struct{})
	server := &blockingServer{admissions: make(chan error, 1), finishCalls: sync.OnceFunc(func() { close(finished) })}
	server.deployment, server.procedure = identitytest.NewDeployment(t, identity.DeploymentOptions{}), "/TestService/Block"
	options.Identity = identitytest.IssueIdentity(t, server.deployment, "ledger/1")
	options.Permissions = Permissions{server.procedure: identity.ListRoles(), awaitProcedure: identity.ListRoles()}
	options.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == awaitProcedure {
			releasePoll, err := ReserveLongPoll(request.Context(), awaitProcedure, time.Duration(server.idleTime.Load()))
			if err != nil {
				WriteError(writer, request, err)
				return
			}
			defer releasePoll()
		}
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

func TestLongPollsLeaveRoomForOtherCalls(t *testing.T) {
	const principal, resource = "client/hospital-0/a", pomonav1.Resource_RESOURCE_MEMORY
	server := startBlockingServer(t, ServerOptions{MaxCallBytes: 10 * callOverheadBytes})
	otherProcedure := server.procedure
	server.procedure = awaitProcedure
	server.idleTime.Store(int64(time.Hour))
	server.checkAdmittedCount(t, principal, 0, 4, resource)
	if err := server.startCall(t, principal, 0); apierror.GetRetryDelay(err) != time.Hour || len(server.limiter.refusals.ListShedWork()) > 0 {
		t.Errorf("an idle poll has error %v, expected a retry delay of 1h and no shed work", err)
	}
	server.idleTime.Store(0)
	server.checkAdmittedCount(t, principal, 0, 4, resource)
	server.procedure = otherProcedure
	// The caller's share is 8 calls. Each of the 3 refused polls counts as one until its response has been sent.
	for range 5 {
		checkError(t, server.startCall(t, principal, 0), "")
	}
	for range 3 {
		server.waitForAdmission(t, principal, 0)
	}
	server.checkAdmittedCount(t, principal, 0, 0, resource)
	server.finishCalls()
	server.procedure = awaitProcedure
	server.waitForAdmission(t, principal, 0)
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
