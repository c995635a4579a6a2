package soak

import (
	"strings"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

func TestEvaluateSeparatesGrowthFromWarmUpAndCycles(t *testing.T) {
	const durationSeconds = 600
	warmUpAndCycle := func(second uint64) uint64 { return 1000*min(second, 150) + 1000*(second%70) }
	leak := func(second uint64) uint64 { return warmUpAndCycle(second) + 200*second }
	slowLeak := func(second uint64) uint64 { return []uint64{2554, 3064, 3250, 3250}[3*second/durationSeconds] << 20 }
	for name, testCase := range map[string]struct {
		getMemory, getDisk func(second uint64) uint64
		roundCount         int
		permanentBytes     uint64
		expectedKey        string
	}{
		"flat":              {warmUpAndCycle, warmUpAndCycle, 1000, 0, ""},
		"memory leak":       {leak, warmUpAndCycle, 1000, 200 * durationSeconds, "memory_bytes"},
		"slow memory leak":  {slowLeak, warmUpAndCycle, 1000, 0, "memory_bytes"},
		"disk leak":         {warmUpAndCycle, leak, 1000, 0, "disk_bytes"},
		"permanent records": {warmUpAndCycle, leak, 1000, 200 * durationSeconds, ""},
		"too few rounds":    {warmUpAndCycle, warmUpAndCycle, 999, 0, "released_round_count"},
		"no measurement":    {func(uint64) uint64 { return 0 }, warmUpAndCycle, 1000, 0, "memory_bytes"},
	} {
		var samples []history.ResourceSample
		for second := range uint64(durationSeconds + 10) {
			samples = append(
				samples,
				history.ResourceSample{
					Time:        time.Duration(second) * time.Second,
					MemoryBytes: testCase.getMemory(second),
					DiskBytes:   testCase.getDisk(second),
				},
			)
		}
		_, failures := Evaluate(samples, durationSeconds*time.Second, testCase.roundCount, testCase.permanentBytes)
		if len(failures) != min(len(testCase.expectedKey), 1) || !strings.Contains(strings.Join(failures, ""), testCase.expectedKey) {
			t.Errorf("%s: failures are %q, expected only %q", name, failures, testCase.expectedKey)
		}
	}
}
