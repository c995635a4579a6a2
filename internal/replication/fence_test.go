package replication_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pomona-consortium/pomona/internal/replication"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCloseOfFailedHostWaitsForFileCreation(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, 1, replication.Limits{})
	config := cluster.getConfig(1)
	creationStarted, closeStarted := make(chan struct{}), make(chan struct{})
	var isCreationFinished atomic.Bool
	delayCreation := sync.OnceFunc(func() {
		close(creationStarted)
		<-closeStarted
		time.Sleep(200 * time.Millisecond)
		isCreationFinished.Store(true)
	})
	config.FileSystem = errorfs.Wrap(config.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// The log's spare segment has number 0, and is created in the background.
		if name, isSegment := strings.CutSuffix(operation.Path, ".raftlog"); isSegment && strings.Trim(name, "0") == "data/" {
			delayCreation()
		}
		return nil
	}))
	host := testutil.Must(replication.Open(config))
	<-creationStarted
	cluster.nodes[1].beforeSync.Store(new(func() error { return syscall.EIO }))
	<-host.GetFatalErrors()
	close(closeStarted)
	if err := host.Close(); err == nil || !isCreationFinished.Load() {
		t.Errorf("Close returned %v, and isCreationFinished is %t, expected an error and true", err, isCreationFinished.Load())
	}
}
