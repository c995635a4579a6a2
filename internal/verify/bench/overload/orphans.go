package overload

import (
	"context"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

const (
	// orphanSampleInterval separates the sampled transactions of one kind. To poll every failed
	// transaction would multiply the offered load.
	orphanSampleInterval = 200 * time.Millisecond
	// Polls begin shortly before the ledger's 30 s timeout can have ended a reservation.
	firstPollDelay, lastPollDelay = 25 * time.Second, 90 * time.Second
	pollInterval, pollTimeout     = time.Second, 5 * time.Second
)

// OrphanResult describes the sampled transactions whose owner stopped without an outcome.
type OrphanResult struct {
	// MaxTime is the longest time from an owner's stop until its reservation was seen to have ended.
	MaxTime time.Duration
	// UncheckedCount counts the samples for which failed reads left it unknown whether the reservation
	// ended within maxOrphanTime.
	SampleCount, UncheckedCount int
}

type readOutcomeFunc = func(context.Context) (*pomonav1.Outcome, error)

// orphanMonitor polls a sample of the job's failed transactions until they end. Its zero value is ready,
// and it is safe for concurrent use.
type orphanMonitor struct {
	polling sync.WaitGroup

	mutex sync.Mutex // guards the fields below
	// Acknowledged reservations are sampled apart from the others, most of which never existed.
	lastAcknowledgedTime, lastUnacknowledgedTime time.Time
	result                                       OrphanResult
}

// sampleTransaction is called when the owner of a transaction stops. It does not block.
func (monitor *orphanMonitor) sampleTransaction(isAcknowledged bool, readOutcome readOutcomeFunc) {
	now, lastTime := time.Now(), &monitor.lastUnacknowledgedTime
	if isAcknowledged {
		lastTime = &monitor.lastAcknowledgedTime
	}
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if now.Sub(*lastTime) < orphanSampleInterval {
		return
	}
	*lastTime = now
	monitor.polling.Go(func() {
		orphanTime, isChecked := measureOrphanTime(now, readOutcome)
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		monitor.result.MaxTime = max(monitor.result.MaxTime, orphanTime)
		if monitor.result.SampleCount++; !isChecked {
			monitor.result.UncheckedCount++
		}
	})
}

// waitForResult must not be concurrent with sampleTransaction.
func (monitor *orphanMonitor) waitForResult() OrphanResult {
	monitor.polling.Wait()
	return monitor.result
}

// measureOrphanTime returns an upper bound on the time from stopTime to the end of a reservation if
// that bound is within maxOrphanTime, and otherwise a lower bound.
func measureOrphanTime(stopTime time.Time, readOutcome readOutcomeFunc) (orphanTime time.Duration, isChecked bool) {
	for time.Sleep(firstPollDelay); time.Since(stopTime) < lastPollDelay; time.Sleep(pollInterval) {
		ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
		sendDelay := time.Since(stopTime)
		outcome, err := readOutcome(ctx)
		cancel()
		isAbsent := client.GetErrorReason(err) == apierror.NotFound
		hasEnded := isAbsent || err == nil && history.Outcome{State: outcome.GetState()}.IsDecided()
		switch replyDelay := time.Since(stopTime); {
		case isAbsent && orphanTime == 0:
			return 0, true
		case hasEnded && replyDelay <= maxOrphanTime:
			return replyDelay, true
		case hasEnded:
			return orphanTime, orphanTime > maxOrphanTime
		case err == nil:
			orphanTime = sendDelay
		}
	}
	return orphanTime, orphanTime > maxOrphanTime
}
