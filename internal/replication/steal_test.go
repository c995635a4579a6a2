package replication

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestStealPercentIsOfTheRecentDemand(t *testing.T) {
	var meter stealMeter
	total := procfs.CPUStat{User: 1000, Steal: 9000}
	meter.addSample(total)
	for _, testCase := range []struct {
		userSeconds, stealSeconds float64
		expectedPercent           int32
	}{{3, 1, 25}, {1, 3, 75}, {0, 0.01, 4}, {2, -1, 0}} {
		for range 60 {
			total.User, total.Steal, total.Idle = total.User+testCase.userSeconds, total.Steal+testCase.stealSeconds, total.Idle+4
			meter.addSample(total)
		}
		if percent := meter.percent.Load(); percent != testCase.expectedPercent {
			t.Errorf("%+v: percent is %d", testCase, percent)
		}
	}
}
