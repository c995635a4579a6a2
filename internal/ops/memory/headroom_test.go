package memory

import "testing"

func TestHeadroomFollowsScannedBytesAndAllocationRate(t *testing.T) {
	options := HeapOptions{MaxGCPercent: 100, MaxExtraBytes: 64 << 20}
	for _, testCase := range []struct{ liveMiB, scannedMiB, mibPerSecond, expectedMiB uint64 }{
		{4, 1, 0, 4},
		{4, 1, 1, 8},
		{4, 1, 1000, 68},
		{512, 10, 1000, 256},
		{1000, 100, 0, 300},
		{1000, 500, 0, 1000},
		{10_000, 100, 1000, 2000},
	} {
		headroomBytes := options.computeHeadroom(testCase.liveMiB<<20, testCase.scannedMiB<<20, float64(testCase.mibPerSecond<<20))
		if headroomBytes != testCase.expectedMiB<<20 {
			t.Errorf("%+v: headroom is %d bytes", testCase, headroomBytes)
		}
	}
}

func TestBusyHeadroomFollowsTheRateAndOutlastsADip(t *testing.T) {
	const mebibyte = 1 << 20
	options := HeapOptions{MaxGCPercent: 80, BusyGCPercent: 50}
	for name, testCase := range map[string]struct{ live, keptTarget, perSecond, expected uint64 }{
		"idle":         {1000, 1500, 0, 0},
		"slow":         {1000, 0, 10, 80},
		"busy":         {1000, 0, 200, 500},
		"after a dip":  {900, 1500, 200, 600},
		"after a drop": {100, 1500, 200, 80},
	} {
		headroomBytes := options.computeBusyHeadroom(testCase.live*mebibyte, testCase.keptTarget*mebibyte, float64(testCase.perSecond*mebibyte))
		if headroomBytes != testCase.expected*mebibyte {
			t.Errorf("%s: headroom is %d MiB, expected %d", name, headroomBytes/mebibyte, testCase.expected)
		}
	}
}

func TestHeadroomFitsTheContainer(t *testing.T) {
	for liveMB, expectedMB := range map[uint64]uint64{100: 1400, 1200: 300, 1800: 180} {
		if headroomBytes := computeMaxHeadroom(liveMB*1e6, 2e9); headroomBytes != expectedMB*1e6 {
			t.Errorf("the headroom of %d MB is at most %d bytes, expected %d MB", liveMB, headroomBytes, expectedMB)
		}
	}
}
