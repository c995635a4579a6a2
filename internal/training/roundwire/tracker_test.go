package roundwire

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
)

func TestClientIsOverdueOnlyWhileSilent(t *testing.T) {
	const dueDelay, uploadWindow = 5 * time.Second, time.Minute
	for name, testCase := range map[string]struct {
		// act starts 1 s before the due time.
		act func(*UploadTracker)
		// expectedDelay is uploadWindow for a client that is never overdue.
		expectedDelay time.Duration
	}{
		"silent":                  {func(*UploadTracker) {}, dueDelay},
		"postponed":               {func(tracker *UploadTracker) { tracker.PostponeClient(0) }, uploadWindow},
		"repeated join":           {func(tracker *UploadTracker) { tracker.StartSendDelay(0, durationpb.New(3*time.Second)) }, dueDelay + 2*time.Second + GracePeriod},
		"earlier due time":        {func(tracker *UploadTracker) { tracker.SetDueTime(0, time.Now()) }, dueDelay},
		"due time after deadline": {func(tracker *UploadTracker) { tracker.SetDueTime(0, time.Now().Add(time.Hour)) }, uploadWindow},
		"upload in progress":      {func(tracker *UploadTracker) { tracker.StartUpload([]uint32{0}) }, uploadWindow},
		"slow upload fails": {func(tracker *UploadTracker) {
			time.AfterFunc(11*time.Second, tracker.StartUpload([]uint32{0}))
		}, dueDelay + 10*time.Second + GracePeriod},
		"one of two uploads fails": {func(tracker *UploadTracker) {
			tracker.StartUpload([]uint32{0})
			tracker.StartUpload([]uint32{0})()
		}, uploadWindow},
		"report after a postponement": {func(tracker *UploadTracker) {
			tracker.PostponeClient(0)
			tracker.SetDueTime(0, time.Now().Add(2*time.Second))
		}, uploadWindow},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, reports := time.Now(), make(chan uint32, 2)
			tracker := NewUploadTracker(startTime.Add(uploadWindow), GracePeriod, func(clientIndex uint32) { reports <- clientIndex })
			for clientIndex := range uint32(2) {
				tracker.AddClient(clientIndex)
				tracker.SetDueTime(clientIndex, startTime.Add(dueDelay))
			}
			tracker.RemoveClient(1)
			time.Sleep(dueDelay - time.Second)
			testCase.act(tracker)
			select {
			case <-tracker.GetSettledChannel():
			case <-time.After(uploadWindow - time.Since(startTime)):
			}
			synctest.Wait()
			expectedCount, overdueCount := tracker.CountClients()
			if delay := time.Since(startTime); delay != testCase.expectedDelay || (overdueCount == 1) != (delay < uploadWindow) ||
				expectedCount+overdueCount != 1 || len(reports) != overdueCount {
				t.Errorf("%s: settled after %v with %d expected, %d overdue and %d reported, expected a delay of %v",
					name, delay, expectedCount, overdueCount, len(reports), testCase.expectedDelay)
			}
		})
	}
}

func TestOverdueClientIsExpectedAgainOnceItCalls(t *testing.T) {
	for name, act := range map[string]func(*UploadTracker){
		"postponement": func(tracker *UploadTracker) { tracker.PostponeClient(0) },
		"upload":       func(tracker *UploadTracker) { tracker.StartUpload([]uint32{0}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			tracker := NewUploadTracker(time.Now().Add(time.Minute), GracePeriod, nil)
			tracker.AddClient(0)
			tracker.SetDueTime(0, time.Now().Add(time.Second))
			<-tracker.GetSettledChannel()
			act(tracker)
			if expectedCount, overdueCount := tracker.CountClients(); expectedCount != 1 || overdueCount != 0 {
				t.Errorf("after its %s, %d clients are expected and %d overdue, expected 1 and 0", name, expectedCount, overdueCount)
			}
		})
	}
}

// The test delays the tracker's timer, as a pause of the server does.
func TestPauseOfTheServerRepeatsTheGracePeriod(t *testing.T) {
	const dueDelay = 5 * time.Second
	for _, pauseEnd := range []time.Duration{dueDelay - 300*time.Millisecond, dueDelay + time.Millisecond, dueDelay + time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			tracker := NewUploadTracker(startTime.Add(time.Hour), GracePeriod, nil)
			tracker.AddClient(0)
			tracker.SetDueTime(0, startTime.Add(dueDelay))
			time.Sleep(dueDelay - 700*time.Millisecond)
			tracker.updateClient(0, func(client *trackedClient) { client.timer.Reset(pauseEnd - time.Since(startTime)) })
			<-tracker.GetSettledChannel()
			if delay := time.Since(startTime); delay != pauseEnd+GracePeriod {
				t.Errorf("after a pause until %v, the client is overdue at %v, expected %v later", pauseEnd, delay, GracePeriod)
			}
		})
	}
}
