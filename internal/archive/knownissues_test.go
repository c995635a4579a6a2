package archive

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This test shows an open bug, and is expected to fail: each answer ends a stall, however late it is. A node hands its
// groups over only while [SegmentWriter.GetFailure] is an error.
func TestNodeWhoseEveryWriteStallsStaysImpaired(t *testing.T) {
	const writeDuration = stallTimeout + time.Second
	f := newWriterFixture(t)
	f.Locations = f.Locations[:1]
	write := f.startWrite(0)
	f.now = f.now.Add(writeDuration)
	if f.GetFailure(f.now) == nil {
		t.Fatalf("the location works with a write that is pending for %v, expected a stall", writeDuration)
	}
	f.FinishAttempt(write, f.first, nil, f.now)
	testutil.ExpectFailure(t, f.GetFailure(f.now) == nil, "the location works after a write of %v, expected a failure until one is in time", writeDuration)
}
