package aggregator

import "testing"

func isGranted(request *memoryRequest) bool {
	select {
	case <-request.granted:
		return true
	default:
		return false
	}
}

func TestLargeRoundsDoNotBlockSmallOnes(t *testing.T) {
	for _, largeBytes := range []int64{500, 900, 1600, 5000} {
		memory := newRoundMemory(1600)
		first := memory.requestBytes(largeBytes)
		for range 3 {
			memory.requestBytes(largeBytes)
		}
		if small := memory.requestBytes(100); !isGranted(first) || !isGranted(small) {
			t.Errorf("with rounds of %d bytes, the first is granted: %t, and a small one: %t; expected both",
				largeBytes, isGranted(first), isGranted(small))
		}
	}
}

func TestSmallRoundsDoNotStarveALargeOne(t *testing.T) {
	memory := newRoundMemory(1600)
	var earlier []*memoryRequest
	for range 8 {
		earlier = append(earlier, memory.requestBytes(100))
	}
	large, grantedCount := memory.requestBytes(1200), 0
	for range 20 {
		if isGranted(memory.requestBytes(100)) {
			grantedCount++
		}
	}
	if isGranted(large) || grantedCount != 4 {
		t.Errorf("the large round is granted: %t, and %d later ones; expected false and 4", isGranted(large), grantedCount)
	}
	for _, request := range earlier {
		request.releaseBytes()
	}
	if usage := sumGranted(memory.requests); !isGranted(large) || usage.totalBytes != 1600 {
		t.Errorf("the large round is granted: %t, with usage %+v; expected true and 1600 bytes", isGranted(large), usage)
	}
}
