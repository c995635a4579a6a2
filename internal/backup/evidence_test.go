package backup

import (
	"errors"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/backup/replay"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestOldEndNeedsTheTimeOfTheLoss(t *testing.T) {
	endTime := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	coverage := replay.Coverage{EndTimesUnixMs: map[sharding.GroupID]int64{
		sharding.Catalog: endTime.Add(-time.Hour).UnixMilli(), sharding.MakeShardID(0): endTime.UnixMilli(),
	}}
	testutil.RequireNoError(t, checkEndTime(coverage, nil, time.Time{}, endTime.Add(maxUnconfirmedAge)))
	if err := checkEndTime(coverage, nil, time.Time{}, endTime.Add(maxUnconfirmedAge+time.Second)); !errors.Is(err, errUnconfirmedEnd) {
		t.Errorf("error is %v, expected a demand for the time of the loss", err)
	}
	testutil.RequireNoError(t, checkEndTime(coverage, nil, endTime.Add(lossTimeTolerance), endTime.Add(24*time.Hour)))
	testutil.RequireErrorText(t, checkEndTime(coverage, nil, endTime.Add(2*time.Minute), endTime.Add(3*time.Minute)), "2m0s before --lost-at")
}
