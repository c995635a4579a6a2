package replication

import (
	"testing"
	"time"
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
