package report

import (
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

func TestOnlyAReadyClientCountsAsOmitted(t *testing.T) {
	attempt := &history.Attempt{UploadDeadline: time.Minute, Clients: []history.Client{
		{Upload: history.UploadAccepted, IsSurvivor: true},
		{Upload: history.UploadRefused, BuildEndTime: time.Second},
		{Upload: history.UploadUnacknowledged, BuildEndTime: time.Second},
		{Upload: history.UploadRefused, BuildEndTime: time.Minute},
		{Upload: history.UploadTruncated},
		{Upload: history.UploadNotSent},
	}}
	if survivorCount, omittedCount := countSurvivors(attempt); survivorCount != 1 || omittedCount != 2 {
		t.Errorf("%d clients survived and %d were omitted, expected 1 and 2", survivorCount, omittedCount)
	}
}
