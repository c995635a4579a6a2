package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
)

func TestLeaseNeedsNoRenewalWhileTheClockIsPaused(t *testing.T) {
	t.Parallel()
	f := startFixture(t, smallTopology)
	renewalCtx, cancelRenewals := context.WithCancel(f.ctx)
	renewer := *f
	renewer.ctx = renewalCtx
	resumeTime := renewer.startStudy(newStudyRequest("study", 10))
	cancelRenewals()
	time.Sleep(decision.LeaseDurationMs*time.Millisecond + 2*time.Second)
	f.reserveAttempt(f.openAttempt("study", 1), f.indexes...)
	resumeTime()
	f.waitUntilSettled()
	f.checkBudget(0, 0, 0)
}
