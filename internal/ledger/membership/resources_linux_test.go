package membership_test

import (
	"bytes"
	"context"
	"flag"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster/clustertest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// checkStorageFailure waits until node exits, and checks its last message.
func (f *fixture) checkStorageFailure(node *localcluster.Process, expectedCause string) {
	f.t.Helper()
	testutil.WaitUntil(f.t, "the node exits", func() bool { return node.CheckFailure() != nil })
	lines := strings.Split(node.ReadLogTail(), "\n")
	message := lines[len(lines)-1]
	f.t.Log(message)
	if !strings.Contains(node.CheckFailure().Error(), "exit status 1") || !strings.Contains(message, node.DataDirectory) ||
		!strings.Contains(message, expectedCause) {
		f.t.Fatalf("expected exit status 1, and a last line with the data directory and %q: %v", expectedCause, node.CheckFailure())
	}
}

// A limit on the file size fails writes as a full disk does, and needs no root.
func TestFullDiskStopsOnlyThatNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 0)
	node := f.getNode(2)
	pid, _ := node.GetPID()
	limitBytes := uint64(len(testutil.Must(os.ReadFile(node.LogPath)))) + 16<<10
	f.requireSuccess(unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: limitBytes}, nil))
	f.checkStorageFailure(node, "file too large")
	f.waitForCommits()
	f.requireSuccess(node.Start())
	f.waitForReplicas(1, 2, 3)
	f.requireSuccess(f.getNode(1).Kill())
	f.checkCharges()
}

func TestCorruptDiskStopsOnlyThatNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 0)
	node := f.getNode(2)
	// A restart turns the write-ahead log into tables.
	f.requireSuccess(node.Restart())
	f.waitForReplicas(1, 2, 3)
	f.requireSuccess(node.Kill())
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(node.DataDirectory, "*.sst"))) {
		content := testutil.Must(os.ReadFile(path))
		for offset := 0; offset < len(content)/2; offset += 100 {
			content[offset] ^= 1
		}
		f.requireSuccess(os.WriteFile(path, content, 0o600))
	}
	f.requireSuccess(node.Start())
	f.checkStorageFailure(node, "stored data is corrupt")
	f.waitForCommits()
	f.requireSuccess(os.RemoveAll(node.DataDirectory))
	f.requireSuccess(node.Start())
	f.waitForReplicas(1, 2, 3)
	f.requireSuccess(f.getNode(1).Kill())
	f.checkCharges()
}

var overloadSentBytes = flag.Int("overload-sent-bytes", 64<<10,
	"bytes that each call of the overload test sends before it stalls; at 33554431, the test measures memory")

func TestOverloadIsRefusedWithRetryableError(t *testing.T) {
	const callCount, callBytes, limitBytes = 128, 32 << 20, 512 << 20
	cluster := clustertest.Start(
		t,
		localcluster.Options{
			Topology: localcluster.Topology{
				LedgerNodeCount:    1,
				ShardCount:         1,
				DecisionGroupCount: 1,
				AggregatorCount:    localcluster.NoAggregators,
			},
		},
	)
	node := cluster.LedgerNodes[0]
	httpClient := clustertest.LoadConfig(t, cluster, "admin").NewDialer().NewControlClient(transport.ExpectLedgerNode(1))
	defer httpClient.CloseIdleConnections()
	ctx, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	var refusedCount, stalledCount atomic.Int64
	prefix := make([]byte, *overloadSentBytes)
	for range callCount {
		calls.Go(func() {
			body, writer := io.Pipe()
			defer context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })()
			go func() {
				if _, err := writer.Write(prefix); err == nil {
					stalledCount.Add(1)
				}
			}()
			request := testutil.Must(http.NewRequestWithContext(ctx, http.MethodPost,
				transport.FormatURL(node.Address)+pomonav1connect.LedgerServiceEnrollPatientsProcedure, body))
			request.ContentLength, request.Header["Content-Type"] = callBytes, []string{"application/proto"}
			response, err := httpClient.Do(request)
			if err != nil {
				return
			}
			defer response.Body.Close()
			if text, _ := io.ReadAll(response.Body); bytes.Contains(text, []byte("resource_exhausted")) &&
				bytes.Contains(text, []byte("retry after")) {
				refusedCount.Add(1)
			}
		})
	}
	testutil.WaitUntil(t, "all calls but one are refused, and that one has sent its bytes", func() bool {
		return refusedCount.Load() >= callCount-1 && stalledCount.Load() >= 1
	})
	peakBytes := node.GetUsage().PeakMemoryBytes
	t.Logf("%d of %d calls were refused, and peak memory is %d MiB", refusedCount.Load(), callCount, peakBytes>>20)
	if peakBytes > 4*limitBytes {
		t.Errorf("peak memory is %d bytes, expected at most %d", peakBytes, 4*limitBytes)
	}
	cancel()
	ledger := pomonav1connect.NewLedgerServiceClient(httpClient, transport.FormatURL(node.Address), transport.NewClientOptions())
	testutil.WaitUntil(t, "a later call succeeds", func() bool {
		_, err := ledger.ListPolicies(t.Context(), &pomonav1.ListPoliciesRequest{})
		return err == nil
	})
}
