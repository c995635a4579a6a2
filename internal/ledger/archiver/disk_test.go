package archiver

import (
	"testing"
	"time"
)

func TestDiskTrendCoversTheLastDay(t *testing.T) {
	var trend diskTrend
	trend.addSample(0, 1)
	if growth := trend.status.Load().GrowthBytesPerDay; growth != nil {
		t.Errorf("the growth after one sample is %d, expected none", *growth)
	}
	// The directory grows for a day, with a cycle of compactions, and is then flat.
	for _, bytesPerSample := range []int{1000, 0} {
		for number := range maxDiskSampleCount + 1 {
			trend.addSample(uint64(1e9+number*bytesPerSample+number%4*5000), 1)
		}
		status, expected := trend.status.Load(), int64(bytesPerSample*maxDiskSampleCount)
		if difference := status.GetGrowthBytesPerDay() - expected; difference < -100 || difference > 100 || status.ObservedMs != uint64((24*time.Hour).Milliseconds()) {
			t.Errorf("the status is %v, expected a growth of %d bytes over a day", status, expected)
		}
	}
}
