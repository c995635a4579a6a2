package replication

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestWriteLatencyCoversPendingAndRecentLogTasks(t *testing.T) {
	config := StorageConfig{DataDirectory: "data", DeploymentID: "test", NodeID: 1, FileSystem: vfs.NewMem()}
	host := &Host{directory: testutil.Must(openDirectory(config, slog.New(slog.DiscardHandler)))}
	synctest.Test(t, func(t *testing.T) {
		submitTask := func(queue replica.Queue, duration time.Duration) {
			group := &runner{host: host}
			group.queues[queue].runner = group
			group.Submit(queue, func() { time.Sleep(duration) }, nil)
		}
		checkLatency := func(delay, expected time.Duration) {
			t.Helper()
			time.Sleep(delay)
			synctest.Wait()
			if latency := host.GetWriteLatency(); latency != expected {
				t.Errorf("latency is %s, expected %s", latency, expected)
			}
		}
		submitTask(replica.QueueLog, 3*time.Second)
		submitTask(replica.QueueLog, time.Millisecond)
		submitTask(replica.QueueCheckpoint, 5*time.Second)
		checkLatency(time.Second, time.Second)
		checkLatency(2*time.Second, 3*time.Second)
		submitTask(replica.QueueLog, time.Millisecond)
		checkLatency(time.Second, 3*time.Second)
		checkLatency(writeLatencyWindow, 0)
		submitTask(replica.QueueLog, time.Millisecond)
		checkLatency(time.Second, time.Millisecond)
	})
	testutil.RequireNoError(t, host.directory.close())
}
