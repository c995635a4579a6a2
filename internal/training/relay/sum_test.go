package relay

import (
	"testing"
	"time"
)

func TestMarginFollowsForwardingTime(t *testing.T) {
	const millisecond = time.Millisecond
	for _, testCase := range []struct {
		samples                      []time.Duration
		uploadWindow, expectedMargin time.Duration
	}{
		{nil, 16 * time.Second, 2 * time.Second},
		{nil, 2 * time.Second, 500 * millisecond},
		{nil, 600 * millisecond, 300 * millisecond},
		{[]time.Duration{millisecond, time.Second}, 16 * time.Second, 4 * time.Second},
		{[]time.Duration{time.Second, millisecond}, 16 * time.Second, 3 * time.Second},
		{[]time.Duration{time.Minute}, 16 * time.Second, 8 * time.Second},
	} {
		var estimator marginEstimator
		for _, sample := range testCase.samples {
			estimator.addSample(sample)
		}
		if margin := estimator.computeMargin(testCase.uploadWindow); margin != testCase.expectedMargin {
			t.Errorf("samples %v, uploadWindow %v: margin is %v, expected %v",
				testCase.samples, testCase.uploadWindow, margin, testCase.expectedMargin)
		}
	}
}
