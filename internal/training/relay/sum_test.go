package relay

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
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

func TestSumsAreBoundedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wordCount, shareBytes, uploadWindow = 100, 10, time.Minute
		const capacityBytes = wordCount*roundwire.WordSize + 2*shareBytes
		relay := &relay{lifetime: t.Context(), vectors: &http.Client{Transport: fileTransport{}}, sumMemory: semaphore.NewWeighted(capacityBytes)}
		startAttempt := func() *attempt {
			started := newAttempt(&study{relay: relay}, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
			started.missingCount = 4
			started.scheduleFlush(time.Now().Add(uploadWindow))
			return started
		}
		checkUpload := func(description string, target *attempt, isAccepted bool) {
			sender := &member{}
			_, err := target.addVector(sender, make([]byte, shareBytes), make([]uint32, wordCount))
			if (sender.sum != nil) != isAccepted || (apierror.GetReason(err) == apierror.Overloaded) == isAccepted {
				t.Errorf("%s has error %v, expected isAccepted to be %t", description, err, isAccepted)
			}
		}
		first := startAttempt()
		checkUpload("the first vector", first, true)
		checkUpload("another study's vector", startAttempt(), false)
		checkUpload("the second vector", first, true)
		checkUpload("the third vector", first, false)
		time.Sleep(uploadWindow)
		if !relay.sumMemory.TryAcquire(capacityBytes) {
			t.Error("sumMemory is still in use after the sum was forwarded")
		}
	})
}
