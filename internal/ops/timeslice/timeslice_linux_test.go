package timeslice

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRequestShortSlicesChangesOnlyTheSliceOfEveryThread(t *testing.T) {
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil || before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL {
		t.Skipf("attributes are %+v (error %v), expected the default policy and a kernel with custom slices", before, err)
	}
	RequestShortSlices()
	for _, threadID := range append(listThreadIDs(), unix.Gettid()) {
		after := testutil.Must(unix.SchedGetAttr(threadID, 0))
		if time.Duration(after.Runtime) != shortSlice || after.Nice != before.Nice || after.Policy != before.Policy {
			t.Errorf("thread %d has attributes %+v, expected %+v with a slice of %v", threadID, after, before, shortSlice)
		}
	}
}
