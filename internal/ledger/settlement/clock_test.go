package settlement

import (
	"testing"
	"time"
)

func TestReadingIsCorrectedForTheLogsDelay(t *testing.T) {
	startTime := time.Unix(1000, 0)
	for _, testCase := range []struct{ logDelay, expectedLoss time.Duration }{
		{0, 0},
		{750 * time.Millisecond, 10 * time.Millisecond},
		{time.Minute, time.Minute - maxDelayCorrection},
	} {
		proposalTime := startTime.Add(advanceInterval)
		later := ClockReading{uint64(advanceInterval.Milliseconds()), proposalTime.Add(testCase.logDelay)}
		merged := ClockReading{0, startTime}
		merged.ObserveClock(later.nowMs, later.observedTime)
		if loss := merged.observedTime.Sub(proposalTime); loss != testCase.expectedLoss || merged.nowMs != later.nowMs {
			t.Errorf("logDelay %v: a new leader loses %v, expected %v", testCase.logDelay, loss, testCase.expectedLoss)
		}
	}
}
