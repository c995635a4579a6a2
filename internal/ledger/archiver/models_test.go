package archiver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

func TestPinnedLatestVersionIsArchivedWithItsOptimizerStateAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, testCase := range []struct {
			isRunning, isPinned bool
			age                 time.Duration
			expected            bool
		}{{true, false, modelInterval - 1, false}, {true, false, modelInterval, true}, {true, true, 0, true}, {false, false, 0, true}} {
			latest, written := decision.LatestModel{Version: 2, IsRunning: testCase.isRunning}, writtenModel{1, time.Now().Add(-testCase.age)}
			if isDue := isModelDue(latest, testCase.isPinned, written); isDue != testCase.expected {
				t.Errorf("isDue is %t for %+v", isDue, testCase)
			}
		}
	})
}
