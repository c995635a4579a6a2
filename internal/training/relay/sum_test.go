package relay

import (
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// admitClients expects the vectors of the indexes below clientCount, none of which has a send_delay.
func (attempt *attempt) admitClients(clientCount int, uploadWindow time.Duration) {
	attempt.uploadDeadline, attempt.uploadWindow = time.Now().Add(uploadWindow), uploadWindow
	attempt.uploads = roundwire.NewUploadTracker(attempt.uploadDeadline, roundwire.RelayGracePeriod, attempt.reportOverdueClient)
	for clientIndex := range uint32(clientCount) {
		attempt.uploads.AddClient(clientIndex)
	}
}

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
			started.admitClients(4, uploadWindow)
			return started
		}
		checkUpload := func(description string, target *attempt, isAccepted bool) {
			sender := &member{}
			_, err := target.addVector(sender, make([]byte, shareBytes), secagg.PackVector(make([]uint32, wordCount), secagg.WholeBitWidth))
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

// delayedTransport answers every request with an empty body after that duration.
type delayedTransport time.Duration

func (delay delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(time.Duration(delay))
	return fileTransport{}.RoundTrip(request)
}

// Eight clients upload at equal intervals. Each one's sum must arrive before the deadline, and before that client's fallback.
func TestSumsOnASlowLinkArriveBeforeTheFallback(t *testing.T) {
	const millisecond, uploadWindow, senderCount = time.Millisecond, 17 * time.Second, 8
	for name, testCase := range map[string]struct {
		linkTime, estimatedTime, firstTimeLeft, uploadInterval time.Duration
		dropoutCount                                           int
		expectedFallbackTimeLeft                               time.Duration
	}{
		"fast link":              {10 * millisecond, 10 * millisecond, 5 * time.Second, millisecond, 1, uploadWindow / 16},
		"time for one sum":       {2500 * millisecond, 2500 * millisecond, 3500 * millisecond, millisecond, 0, 0},
		"one sum with a dropout": {2500 * millisecond, 2500 * millisecond, 6 * time.Second, 400 * millisecond, 1, 0},
		"closer uploads":         {2500 * millisecond, 2500 * millisecond, 6 * time.Second, 200 * millisecond, 1, 0},
		"uploads use the slack":  {2500 * millisecond, 2500 * millisecond, 3500 * millisecond, 70 * millisecond, 1, 0},
		"estimate is too high":   {2500 * millisecond, 4 * time.Second, 3500 * millisecond, millisecond, 1, 0},
		"link slows by a third":  {6 * time.Second, 4500 * millisecond, uploadWindow, millisecond, 1, 0},
		"several sums":           {1500 * millisecond, 1500 * millisecond, 5500 * millisecond, 400 * millisecond, 1, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(testCase.linkTime)}, sumMemory: semaphore.NewWeighted(100),
			}}
			study.margin.addSample(testCase.estimatedTime)
			study.margin.recordResult(true, testCase.estimatedTime, uploadWindow)
			current := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
			current.admitClients(senderCount+testCase.dropoutCount, uploadWindow)
			deadline := current.uploadDeadline
			time.Sleep(uploadWindow - testCase.firstTimeLeft)
			var senders sync.WaitGroup
			defer senders.Wait()
			for index := range senderCount {
				senders.Go(func() {
					time.Sleep(time.Duration(index) * testCase.uploadInterval)
					sender := &member{clientIndex: uint32(index)}
					response := testutil.Must(current.addVector(sender, nil, secagg.PackVector([]uint32{1}, secagg.WholeBitWidth)))
					fallbackTime := time.Now().Add(response.GetReceipt().GetFallbackTimeLeft().AsDuration())
					<-sender.sum.done
					if timeLeft := deadline.Sub(fallbackTime); time.Now().After(fallbackTime) || timeLeft != testCase.expectedFallbackTimeLeft {
						t.Errorf("%s: client %d is confirmed with %s left and falls back with %s left, expected a later fallback with %s left",
							name, index, time.Until(deadline), timeLeft, testCase.expectedFallbackTimeLeft)
					}
				})
			}
		})
	}
}

func TestSumOmitsAnOverdueClientOnlyIfASecondSumFits(t *testing.T) {
	const uploadWindow, dueDelay = 16 * time.Second, 5500 * time.Millisecond
	for linkTime, expectedDelay := range map[time.Duration]time.Duration{2 * time.Second: dueDelay, 3 * time.Second: uploadWindow / 2} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(linkTime)}, sumMemory: semaphore.NewWeighted(100),
			}}
			study.margin.addSample(linkTime)
			study.margin.recordResult(true, linkTime, uploadWindow)
			holder := &leaseHolder{address: "aggregator.invalid:1", joins: pomonav1connect.UnimplementedJoinBatchServiceHandler{}}
			current := newAttempt(study, holder, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
			current.admitClients(2, uploadWindow)
			startTime, sender := time.Now(), &member{}
			current.uploads.SetDueTime(1, startTime.Add(dueDelay))
			testutil.Must(current.addVector(sender, nil, secagg.PackVector([]uint32{1}, secagg.WholeBitWidth)))
			<-sender.sum.done
			if delay := time.Since(startTime) - linkTime; delay != expectedDelay {
				t.Errorf("a sum that takes %v is forwarded after %v, expected %v", linkTime, delay, expectedDelay)
			}
		})
	}
}

// The relay's sums all fail, and the clients' own route may be fast.
func TestClientsFallBackEarlyOnceSumsFail(t *testing.T) {
	const uploadWindow = 12 * time.Second
	for name, testCase := range map[string]struct {
		acceptedTime, downloadTime time.Duration
		expectedMissCount          int
	}{
		"fast download":          {time.Second, 0, 1},
		"slow download":          {2 * time.Second, 2 * time.Second, 2},
		"no accepted sum":        {0, 2 * time.Second, 1},
		"sum cannot arrive":      {0, uploadWindow, 0},
		"estimate is too high":   {14 * time.Second, 0, 1},
		"link was fast till now": {time.Millisecond, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(20 * time.Second)}, sumMemory: semaphore.NewWeighted(100),
			}}
			study.margin.recordDownload(testCase.downloadTime)
			study.margin.recordResult(true, testCase.acceptedTime, uploadWindow)
			missCount := 0
			for range 5 {
				current := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
				current.admitClients(1, uploadWindow)
				sender := &member{}
				if testutil.Must(current.addVector(sender, nil, secagg.PackVector([]uint32{1}, secagg.WholeBitWidth))).GetReceipt().GetFallbackTimeLeft().AsDuration() == uploadWindow {
					missCount++
				}
				<-sender.sum.done
			}
			if missCount != testCase.expectedMissCount {
				t.Errorf("%s: %d of 5 attempts have no time for a fallback, expected %d", name, missCount, testCase.expectedMissCount)
			}
		})
	}
}

// The relay's sums all fail. Three clients upload with 4 s left, and each announcement describes the round before it.
func TestSumGetsTheLinkAgainAfterAFailedFallback(t *testing.T) {
	const uploadWindow, linkTime = 4 * time.Second, 2500 * time.Millisecond
	for name, testCase := range map[string]struct {
		acceptedTime, downloadTime time.Duration
		survivorMask               []byte
		expectedFallbackRounds     []uint64
	}{
		"no direct upload arrives":   {0, linkTime, []byte{0b1000}, []uint64{2, 4}},
		"one direct upload arrives":  {0, linkTime, []byte{0b1001}, []uint64{2, 4}},
		"most direct uploads arrive": {0, linkTime, []byte{0b1011}, []uint64{2, 3, 4, 5}},
		"no commit is announced":     {0, linkTime, nil, []uint64{2, 4}},
		"only the uplink is slow":    {0, 0, []byte{0b1000}, []uint64{1, 3, 5}},
		"estimate is too high":       {10 * time.Second, linkTime, []byte{0b1000}, []uint64{1, 3, 5}},
		"survivor_mask is too short": {0, linkTime, []byte{}, []uint64{2, 4}},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(2 * linkTime)}, sumMemory: semaphore.NewWeighted(100),
			}}
			study.margin.recordDownload(testCase.downloadTime)
			study.margin.recordResult(true, testCase.acceptedTime, uploadWindow)
			var fallbackRounds []uint64
			for round := uint64(1); round <= 5; round++ {
				announcement := &pomonav1.AttemptAnnouncement{Attempt: &pomonav1.AttemptID{Round: round}}
				if testCase.survivorMask != nil {
					announcement.LastCommit = &pomonav1.CommitSummary{Round: round - 1, SurvivorMask: testCase.survivorMask}
				}
				current := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, announcement, &cachedModel{})
				current.admitClients(3, uploadWindow)
				var sender *member
				var response *pomonav1.UploadResponse
				for clientIndex := range uint32(3) {
					sender = &member{clientIndex: clientIndex}
					response = testutil.Must(current.addVector(sender, nil, secagg.PackVector([]uint32{1}, secagg.WholeBitWidth)))
				}
				if response.GetReceipt().GetFallbackTimeLeft().AsDuration() < uploadWindow {
					fallbackRounds = append(fallbackRounds, round)
				}
				<-sender.sum.done
			}
			if !slices.Equal(fallbackRounds, testCase.expectedFallbackRounds) {
				t.Errorf("%s: clients fall back early in rounds %v, expected %v", name, fallbackRounds, testCase.expectedFallbackRounds)
			}
		})
	}
}

func TestTimeAfterTheDeadlineIsNotForwardingTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		study := &study{relay: &relay{
			lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(7 * time.Second)}, sumMemory: semaphore.NewWeighted(1),
		}}
		late := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
		late.forwardSum(&sum{done: make(chan struct{})}, time.Now().Add(3*time.Second))
		if forwardTime := study.margin.forwardTime; forwardTime != 3*time.Second {
			t.Errorf("forwardTime is %s, expected the 3s until the deadline", forwardTime)
		}
	})
}

// The first vector arrives with too little time left for two sums.
func TestLateVectorJoinsTheLastSumOnASlowLink(t *testing.T) {
	const linkTime, uploadWindow = 2500 * time.Millisecond, 17 * time.Second
	for name, testCase := range map[string]struct {
		// secondTimeLeft is zero if the second client never uploads.
		secondTimeLeft, expectedTimeLeft time.Duration
		isOverdue                        bool
	}{
		"vector with 5 s left":   {5 * time.Second, 2500 * time.Millisecond, false},
		"vector with 4 s left":   {4 * time.Second, 1500 * time.Millisecond, false},
		"vector with 3.6 s left": {3600 * time.Millisecond, 1100 * time.Millisecond, false},
		"undeclared dropout":     {0, time.Second, false},
		"overdue client":         {0, 1750 * time.Millisecond, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{
				lifetime: t.Context(), vectors: &http.Client{Transport: delayedTransport(linkTime)}, sumMemory: semaphore.NewWeighted(100),
			}}
			study.margin.addSample(linkTime)
			study.margin.recordResult(true, linkTime, uploadWindow)
			holder := &leaseHolder{address: "aggregator.invalid:1", joins: pomonav1connect.UnimplementedJoinBatchServiceHandler{}}
			current := newAttempt(study, holder, &pomonav1.AttemptAnnouncement{}, &cachedModel{})
			current.admitClients(2, uploadWindow)
			if testCase.isOverdue {
				current.uploads.SetDueTime(1, current.uploadDeadline.Add(-5*time.Second))
			}
			var sender *member
			for index, uploadTimeLeft := range slices.DeleteFunc([]time.Duration{6 * time.Second, testCase.secondTimeLeft},
				func(timeLeft time.Duration) bool { return timeLeft == 0 }) {
				time.Sleep(time.Until(current.uploadDeadline) - uploadTimeLeft)
				sender = &member{clientIndex: uint32(index)}
				testutil.Must(current.addVector(sender, nil, secagg.PackVector([]uint32{1}, secagg.WholeBitWidth)))
			}
			<-sender.sum.done
			if timeLeft := time.Until(current.uploadDeadline); timeLeft != testCase.expectedTimeLeft {
				t.Errorf("%s: the last sum arrives with %v left, expected %v", name, timeLeft, testCase.expectedTimeLeft)
			}
		})
	}
}

// acceptingTransport accepts each sum after a delay.
type acceptingTransport time.Duration

func (delay acceptingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(time.Duration(delay))
	return fileTransport(testutil.Must(proto.Marshal(&pomonav1.UploadResponse{Added: true}))).RoundTrip(request)
}

func TestEvaluationLeavesTheForwardTimeOfTrainingRounds(t *testing.T) {
	const timePerWord, trainingWordCount, evaluationWordCount = time.Millisecond, 1400, 10
	synctest.Test(t, func(t *testing.T) {
		study := &study{relay: &relay{lifetime: t.Context(), sumMemory: semaphore.NewWeighted(1 << 20)}}
		model := &cachedModel{version: &pomonav1.ModelVersion{SizeBytes: trainingWordCount*roundwire.WordSize + 100}}
		for index, wordCount := range []int{trainingWordCount, evaluationWordCount, trainingWordCount, evaluationWordCount} {
			linkTime := time.Duration(wordCount) * timePerWord
			study.relay.vectors = &http.Client{Transport: acceptingTransport(linkTime)}
			current := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, model)
			current.admitClients(1, time.Minute)
			sender := &member{}
			testutil.Must(current.addVector(sender, nil, secagg.PackVector(make([]uint32, wordCount), secagg.WholeBitWidth)))
			<-sender.sum.done
			if index >= 2 && current.forwardTime != linkTime {
				t.Errorf("round %d plans with %v, expected %v", index+1, current.forwardTime, linkTime)
			}
		}
	})
}

// One of two clients never uploads in the last round, which is an evaluation. The other's sum must precede its fallback.
func TestEvaluationWithADropoutPlansWithTheLinkRate(t *testing.T) {
	const uploadWindow, modelWordCount, evaluationWordCount = 18 * time.Second, 8000, 2700
	const slowByteTime, fastByteTime = 250 * time.Microsecond, time.Microsecond
	type round struct {
		wordCount int
		byteTime  time.Duration
	}
	slowTraining, slowEvaluation := round{modelWordCount, slowByteTime}, round{evaluationWordCount, slowByteTime}
	for name, testCase := range map[string]struct {
		earlierRounds          []round
		trainingBitWidth       int
		downloadTime, timeLeft time.Duration
	}{
		"first evaluation":        {[]round{slowTraining}, secagg.WholeBitWidth, 0, uploadWindow},
		"late vector":             {[]round{slowTraining}, secagg.WholeBitWidth, 0, 4 * time.Second},
		"16-bit training vectors": {[]round{slowTraining}, 16, 0, 4 * time.Second},
		"restarted relay":         {nil, secagg.WholeBitWidth, 8 * time.Second, uploadWindow},
		"link has become slower":  {[]round{{evaluationWordCount, fastByteTime}, slowTraining}, secagg.WholeBitWidth, 0, uploadWindow},
	} {
		synctest.Test(t, func(t *testing.T) {
			study := &study{relay: &relay{lifetime: t.Context(), sumMemory: semaphore.NewWeighted(1 << 20)}}
			study.margin.recordDownload(testCase.downloadTime)
			model := &cachedModel{version: &pomonav1.ModelVersion{SizeBytes: modelWordCount * roundwire.WordSize}}
			runRound := func(next round, clientCount int, timeLeft time.Duration) (fallbackTime time.Time) {
				vector := secagg.PackVector(make([]uint32, next.wordCount), secagg.WholeBitWidth)
				if next.wordCount == modelWordCount {
					vector = secagg.PackVector(make([]uint32, next.wordCount), testCase.trainingBitWidth)
				}
				study.relay.vectors = &http.Client{Transport: acceptingTransport(time.Duration(len(vector.Bytes)) * next.byteTime)}
				current := newAttempt(study, &leaseHolder{address: "aggregator.invalid:1"}, &pomonav1.AttemptAnnouncement{}, model)
				current.admitClients(clientCount, uploadWindow)
				time.Sleep(uploadWindow - timeLeft)
				sender := &member{}
				receipt := testutil.Must(current.addVector(sender, nil, vector)).GetReceipt()
				fallbackTime = time.Now().Add(receipt.GetFallbackTimeLeft().AsDuration())
				<-sender.sum.done
				return fallbackTime
			}
			for _, earlierRound := range testCase.earlierRounds {
				runRound(earlierRound, 1, uploadWindow)
			}
			if delay := time.Since(runRound(slowEvaluation, 2, testCase.timeLeft)); delay > 0 {
				t.Errorf("%s: the sum arrives %v after the client's fallback, expected before it", name, delay)
			}
		})
	}
}
