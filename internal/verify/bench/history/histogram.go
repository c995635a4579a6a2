package history

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	histogramResolution  = 250 * time.Microsecond
	histogramBucketCount = 1 << 15
)

// Histogram counts durations in buckets of 0.25 ms. The last bucket, at about 8 s, has no upper bound.
type Histogram []uint64

// NewHistogram returns an empty histogram.
func NewHistogram() Histogram { return make(Histogram, histogramBucketCount) }

// AddSample counts one duration. It is safe for concurrent use.
func (histogram Histogram) AddSample(duration time.Duration) {
	atomic.AddUint64(&histogram[min(max(duration, 0)/histogramResolution, histogramBucketCount-1)], 1)
}

// AddCounts adds the samples of other. It is safe for concurrent use with AddSample.
func (histogram Histogram) AddCounts(other Histogram) {
	for bucket, count := range other {
		atomic.AddUint64(&histogram[bucket], count)
	}
}

// GetQuantile returns the upper bound of the bucket that holds the quantile, or 0 without samples.
func (histogram Histogram) GetQuantile(quantile float64) time.Duration {
	var sampleCount, cumulativeCount uint64
	for _, count := range histogram {
		sampleCount += count
	}
	for bucket, count := range histogram {
		if cumulativeCount += count; count > 0 && float64(cumulativeCount) >= math.Ceil(quantile*float64(sampleCount)) {
			return time.Duration(bucket+1) * histogramResolution
		}
	}
	return 0
}
