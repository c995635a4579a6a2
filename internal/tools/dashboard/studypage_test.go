package dashboard

import (
	"testing"
	"time"
)

func TestStudyPageReadsEachAttemptOnceAndStaysSmall(t *testing.T) {
	t.Parallel()
	ledger := &fakeLedger{text: "study", studyCount: 1}
	ledger.extraRoundCount.Store(7000 - fakeReleasedCount)
	collector := newCollector(ledger, operator)
	overview := collector.collectSnapshot(t.Context())
	ledger.attemptCallCount.Store(0)
	collectPage := func() *studyPage { return collector.collectStudySnapshot(t.Context(), overview, "study-000").Study }
	// 7,000 rounds have 7,700 attempts.
	checkEqual(t, "first unread round", collectPage().UnreadRound, 4546)
	collectPage()
	page := collectPage()
	checkEqual(t, "unread round and calls", []uint64{page.UnreadRound, ledger.attemptCallCount.Load()}, []uint64{0, 8})
	checkEqual(t, "attempts", []int{len(page.Attempts), int(page.Attempts[0].Round)}, []int{listedAttemptCount, 7000})
	strides := map[string]int{}
	for _, series := range page.Series {
		strides[series.Name] = series.Stride
		if points := series.Points; len(points) > maxSeriesPointCount+1 || points[len(points)-1].Round != 7000 {
			t.Errorf("%s has %d points up to round %d", series.Name, len(points), points[len(points)-1].Round)
		}
		if series.Name == "loss" {
			checkEqual(t, "second point", series.Points[1], point{21, new(1.0 / 3), new(1.0/3 - 0.05), new(1.0/3 + 0.05)})
		}
	}
	checkEqual(t, "strides", strides, map[string]int{"loss": 2, "calibration": 2, "charged_count": 16, "duration_ms": 16, "overhead_ms": 16})

	// A restore loses rounds.
	ledger.extraRoundCount.Store(0)
	collector.latestTime = time.Time{}
	checkEqual(t, "latest round after a restore", collector.getSnapshot(t.Context(), "study-000").Study.Attempts[0].Round, fakeReleasedCount)
	checkEqual(t, "warnings", collector.getSnapshot(t.Context(), "lung").Warnings, []string{`Study "lung" does not exist.`})
}
