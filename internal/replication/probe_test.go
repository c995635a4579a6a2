package replication

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/latency"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestNoProbePrecedesAWriteToASlowDisk(t *testing.T) {
	var schedule probeSchedule
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		duration, idleDuration time.Duration
		isWriting, shouldProbe bool
	}{
		{time.Millisecond, 0, true, true},
		{8 * time.Second, 0, false, false},
		{8 * time.Second, time.Minute, true, false},
		{8 * time.Second, syncProbeInterval, false, true},
		{time.Millisecond, 0, true, true},
	} {
		schedule.recordDuration(now.Add(-step.duration), now)
		schedule.setWriting(step.isWriting)
		if now = now.Add(step.idleDuration); schedule.shouldProbe(now) != step.shouldProbe {
			t.Errorf("%+v: shouldProbe returned %t", step, !step.shouldProbe)
		}
	}
}

func TestLoopRecordsTheDurationOfItsWrites(t *testing.T) {
	config := StorageConfig{DataDirectory: "data", DeploymentID: "test", NodeID: 1, FileSystem: vfs.NewMem()}
	host := &Host{directory: testutil.Must(openDirectory(config, slog.New(slog.DiscardHandler))), syncLatency: &latency.Estimator{}}
	slowEndTime := time.Unix(1000, 0)
	host.probes.recordDuration(slowEndTime.Add(-minSlowWriteDuration), slowEndTime)
	writer := &loop{host: host, logRequests: make(chan logBatch, 1), logResults: make(chan logBatch, 1)}
	writer.logRequests <- logBatch{}
	close(writer.logRequests)
	writer.writeLog()
	if host.probes.slowEndTime.Equal(slowEndTime) {
		t.Error("slowEndTime is unchanged after a write")
	}
	testutil.RequireNoError(t, host.directory.close())
}
