package replication_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/replication/testmachine"
)

// runOnFakeClock calls test with a cluster like that of startCluster, whose clock advances only while every goroutine waits.
// A starved machine then causes no timeout and no election. t must be a top-level test, which is run again in a process of its own.
//
// The clock also stands still while a goroutine waits for a mutex, so test must not set syncDelay: the log syncs under one.
func runOnFakeClock(t *testing.T, voterCount int, limits replication.Limits, test func(*testing.T, *testCluster)) {
	// Pebble keeps channels in a global pool, and a channel of a bubble must not be used outside it.
	const variableName = "POMONA_FAKE_CLOCK_TEST"
	if os.Getenv(variableName) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=5m")
		// The race detector can crash if several threads run expired timers of one bubble (compare go.dev/issue/78156).
		command.Env = append(os.Environ(), variableName+"=1", "GOMAXPROCS=1")
		if output, err := command.CombinedOutput(); err != nil || !bytes.Contains(output, []byte("--- PASS: "+t.Name())) {
			t.Errorf("the test's own process returned %v, expected it to pass:\n%s", err, output)
		}
		return
	}
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{openMachine: testmachine.Open, t: t, limits: limits, nodes: map[uint64]*testNode{}}
		for nodeID := uint64(1); nodeID <= uint64(voterCount+1); nodeID++ {
			cluster.addNode(nodeID, servePipes)
		}
		cluster.startVoters(voterCount)
		test(t, cluster)
	})
}

// pipeCount makes the address of each end of a pipe unique.
var pipeCount atomic.Int64

func newPipeAddress() net.Addr { return &net.UnixAddr{Name: fmt.Sprint("pipe-", pipeCount.Add(1))} }

// servePipes is serveLoopback for connections in memory.
func servePipes(server *http.Server) testEndpoint {
	ctx, cancel := context.WithCancel(context.Background())
	listener := &pipeListener{newPipeAddress(), make(chan net.Conn), ctx, cancel}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return testEndpoint{listener.address.String(), listener.dialPipe, func() { _ = server.Close() }}
}

type pipeListener struct {
	address     net.Addr
	connections chan net.Conn
	ctx         context.Context
	cancel      context.CancelFunc
}

func (listener *pipeListener) dialPipe(ctx context.Context) (net.Conn, error) {
	dialed, accepted := net.Pipe()
	address := newPipeAddress()
	select {
	case listener.connections <- addressedPipe{accepted, address}:
		return addressedPipe{dialed, address}, nil
	case <-listener.ctx.Done():
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (listener *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-listener.connections:
		return connection, nil
	case <-listener.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (listener *pipeListener) Close() error {
	listener.cancel()
	return nil
}

func (listener *pipeListener) Addr() net.Addr { return listener.address }

// addressedPipe has the same address at both ends.
type addressedPipe struct {
	net.Conn
	address net.Addr
}

func (pipe addressedPipe) LocalAddr() net.Addr  { return pipe.address }
func (pipe addressedPipe) RemoteAddr() net.Addr { return pipe.address }
