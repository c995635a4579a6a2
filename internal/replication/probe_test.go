package replication

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestSyncLatencyIgnoresOneSlowWriteButNotAStall(t *testing.T) {
	var meter syncMeter
	now := time.Unix(1000, 0)
	for _, step := range []struct{ duration, expectedDuring, expectedAfter time.Duration }{
		{100 * time.Millisecond, 0, 0},
		{time.Millisecond, 0, time.Millisecond},
		{8 * time.Second, 8 * time.Second, time.Millisecond},
		{8 * time.Second, 8 * time.Second, 8 * time.Second},
		{time.Millisecond, 8 * time.Second, time.Millisecond},
	} {
		meter.startWrite(now)
		now = now.Add(step.duration)
		during := meter.getLatency(now)
		meter.finishWrite(now)
		now = now.Add(time.Minute)
		if after := meter.getLatency(now); during != step.expectedDuring || after != step.expectedAfter {
			t.Errorf("%+v: the latency is %v during the write and %v after it", step, during, after)
		}
	}
}

func TestNoProbePrecedesAWriteToASlowDisk(t *testing.T) {
	now := time.Unix(1000, 0)
	for _, step := range []struct {
		idleDuration           time.Duration
		isWriting, shouldProbe bool
	}{{0, false, false}, {time.Minute, true, false}, {syncProbeInterval, false, true}} {
		writer := &loop{writeEndTime: now.Add(-step.idleDuration)}
		if step.isWriting {
			writer.writeStartTime = now
		}
		if writer.shouldWriteLog(now) != step.shouldProbe {
			t.Errorf("%+v: shouldWriteLog returned %t", step, !step.shouldProbe)
		}
	}
}

func TestLoopRecordsTheDurationOfItsWrites(t *testing.T) {
	config := StorageConfig{DataDirectory: "data", DeploymentID: "test", NodeID: 1, FileSystem: vfs.NewMem()}
	host := &Host{directory: testutil.Must(openDirectory(config, slog.New(slog.DiscardHandler)))}
	host.syncs.durations = [2]time.Duration{time.Hour, time.Hour}
	writer := &loop{host: host, logRequests: make(chan logBatch, 1), logResults: make(chan logBatch, 1)}
	writer.logRequests <- logBatch{}
	close(writer.logRequests)
	writer.writeLog()
	if latency := host.GetSyncLatency(); latency == time.Hour {
		t.Errorf("the latency is %v after a write, expected that write's duration", latency)
	}
	testutil.RequireNoError(t, host.directory.close())
}
