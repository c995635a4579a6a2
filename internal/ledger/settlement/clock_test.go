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
		later := ClockReading{uint64(advanceInterval.Milliseconds()), proposalTime.Add(testCase.logDelay), 1}
		merged := ClockReading{0, startTime, 1}
		merged.ObserveClock(later.nowMs, later.term, later.observedTime)
		if loss := merged.observedTime.Sub(proposalTime); loss != testCase.expectedLoss || merged.nowMs != later.nowMs {
			t.Errorf("logDelay %v: a new leader loses %v, expected %v", testCase.logDelay, loss, testCase.expectedLoss)
		}
	}
}

func TestOutageThatAnotherLeaderOmitsIsNotAddedLater(t *testing.T) {
	var reading ClockReading
	startTime := time.Unix(1000, 0)
	reading.ObserveClock(0, 1, startTime)
	restartTime := startTime.Add(10 * time.Second)
	reading.ObserveClock(250, 2, restartTime)
	reading.ObserveClock(500, 2, restartTime.Add(advanceInterval))
	if nowMs := reading.MakeAdvance(restartTime.Add(2 * advanceInterval)).GetAdvanceClock().NowMs; nowMs != 750 {
		t.Errorf("now_ms is %d, expected 750", nowMs)
	}
}
