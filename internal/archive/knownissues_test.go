package archive

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestWaitingCallDoesNotQueueBehindTheWriteOfASlowLocation(t *testing.T) {
	f := newWriterFixture(t)
	write := f.startWrite(0)
	f.FinishAttempt(write, f.first, errTestFull, f.now)
	delay := f.GetNextStartTime(true).Sub(f.now)
	testutil.ExpectFailure(t, delay >= FlushInterval, "a waiting call's write starts %v after one that the only working location has not answered", delay)
}
