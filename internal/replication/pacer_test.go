package replication

import (
	"testing"
	"time"
)

func TestPacerWaitsOnlyOnBusyCoresWithSmallPasses(t *testing.T) {
	for _, testCase := range []struct {
		utilization float64
		eventCount  int64
		expected    time.Duration
	}{
		{utilization: 0.2, eventCount: 100, expected: 0},
		{utilization: 0.4, eventCount: 100, expected: 0},
		{utilization: 0.55, eventCount: 100, expected: 2 * time.Millisecond},
		{utilization: 1, eventCount: 0, expected: maxPassInterval},
		{utilization: 1, eventCount: 6_000, expected: 2 * time.Millisecond},
		{utilization: 1, eventCount: 20_000, expected: 0},
	} {
		var pacer pacer
		pacer.eventCount.Store(testCase.eventCount)
		pacer.updateInterval(testCase.utilization)
		if actual := pacer.getPassInterval().Round(time.Microsecond); actual != testCase.expected {
			t.Errorf("interval is %v for %+v", actual, testCase)
		}
	}
}
