package generator

import (
	"log/slog"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

func TestUploadIsSkippedOnlyInAnInvalidRun(t *testing.T) {
	const elapsed = time.Hour
	for _, testCase := range []struct {
		name              string
		laggedCount       int
		dueTime, deadline time.Duration
		isSkipped         bool
	}{
		{"lag within the limit", 2, time.Second, 6 * time.Second, false},
		{"lag above the limit", 3, time.Second, 6 * time.Second, true},
		{"straggler", 3, 7 * time.Second, 6 * time.Second, false},
		{"before the deadline", 3, time.Second, 2 * elapsed, false},
	} {
		generator := &Generator{startTime: time.Now().Add(-elapsed), schedulingLag: history.NewHistogram(), maxLaggedCount: 2}
		generator.Logger = slog.New(slog.DiscardHandler)
		for range testCase.laggedCount {
			generator.recordLag("upload", 0)
		}
		isSkipped := generator.skipBackloggedUpload(testCase.dueTime, testCase.deadline)
		if isInvalid := len(generator.failures) > 0; isSkipped != testCase.isSkipped || isInvalid != testCase.isSkipped {
			t.Errorf("%s: isSkipped is %t and isInvalid is %t, expected both to be %t",
				testCase.name, isSkipped, isInvalid, testCase.isSkipped)
		}
	}
}
