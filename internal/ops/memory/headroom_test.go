package memory

import "testing"

func TestHeadroomFollowsScannedBytes(t *testing.T) {
	for _, testCase := range []struct {
		liveMiB, scannedMiB uint64
		expectedPercent     int
	}{{0, 0, 100}, {100, 10, 100}, {512, 10, 50}, {1000, 100, 30}, {1000, 500, 100}, {10_000, 100, 20}} {
		percent := computeGCPercent(testCase.liveMiB<<20, testCase.scannedMiB<<20, 100)
		if percent != testCase.expectedPercent {
			t.Errorf("%+v: percent is %d", testCase, percent)
		}
	}
}
