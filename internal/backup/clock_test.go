package backup

import (
	"testing"
	"time"
)

func TestBackupStartsByTheSlowestClock(t *testing.T) {
	clock := startClock{localStartTime: time.Now()}
	clock.recordNodeTime(time.Now().Add(time.Hour))
	if startTime := clock.getStartTime(); !startTime.Equal(clock.localStartTime) {
		t.Errorf("a fast node moved the start from %v to %v", clock.localStartTime, startTime)
	}
	clock.recordNodeTime(time.Now().Add(-time.Hour))
	if startTime := clock.getStartTime(); clock.localStartTime.Sub(startTime) < time.Hour {
		t.Errorf("the start is %v, expected an hour before %v", startTime, clock.localStartTime)
	}
}
