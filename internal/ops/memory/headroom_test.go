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
