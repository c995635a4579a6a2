package ledger_test

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

func TestLeaseNeedsNoRenewalWhileTheClockIsPaused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	resumeTime := f.Clock.PauseTime()
	stopRenewing := f.startStudyInRealTime(newStudyRequest("study", 10))
	stopRenewing()
	time.Sleep(decision.LeaseDurationMs*time.Millisecond + 2*time.Second)
	f.reserveAttempt(f.openAttempt("study", 1), f.indexes...)
	resumeTime()
	f.waitUntilSettled()
	f.checkBudget(0, 0, 0)
}
