package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// A join declares the latest send time, so that the round does not wait until its deadline for a client that has gone silent.
// A client that is late but will upload postpones. Both depend only on public values, and on whether and when the client uploads.
// journal/round-time.md has the argument.
const (
	// expectedNeighborCount stands for the number that the assignment will have.
	expectedNeighborCount = 32
	// uploadDurationUnit is the precision with which a declaration reveals the duration of the agent's last upload.
	uploadDurationUnit = 250 * time.Millisecond
	// relayPostponeTimeout leaves time to reach the aggregator within its grace period.
	relayPostponeTimeout = 250 * time.Millisecond
	// A postponement before training may take 1/postponeTimeoutDivisor of the time until the upload deadline.
	postponeTimeoutDivisor = 8
)

// computeSendDelay returns the join's send_delay, or nil if the client must be awaited until the upload deadline.
func (attempt *Attempt) computeSendDelay() *durationpb.Duration {
	// An evaluation or a statistics round has no later round that would count a client whom a fault has delayed.
	hasLaterRounds := !attempt.isEvaluation && !attempt.feed.spec.IsStatistics()
	if !hasLaterRounds || attempt.followsDropout || attempt.timing.SendImmediately && attempt.timing.TrainingTime == 0 {
		return nil
	}
	// On a congested link, the postponement would be as late as the upload.
	linkDelay := 2 * time.Duration(attempt.agent.lastUploadDuration.Load()).Truncate(uploadDurationUnit)
	return durationpb.New(attempt.timing.ComputeMaxSendDelay(attempt.selectTrainingTime(), attempt.feed.spec.ParameterCount) + linkDelay)
}

// ComputeMaxSendDelay returns the time from the admission until an upload leaves, at the latest, if nothing delays it.
func (timing Timing) ComputeMaxSendDelay(trainingTime time.Duration, parameterCount int) time.Duration {
	sealTime := computeMaxSealTime(parameterCount, expectedNeighborCount)
	if timing.SendImmediately {
		return trainingTime + sealTime
	}
	return computeSendDelay(trainingTime, sealTime, 1)
}

// declaration postpones an admitted client's upload if it misses its send_delay. Its methods do nothing for nil.
type declaration struct {
	postponeTime time.Time
	timer        *time.Timer
	// Each call of postpone waits for the same request.
	postpone, cancelPostponement func()
	// isTimerKept makes stopTimer do nothing.
	isTimerKept atomic.Bool
	// canUpload is set from when the schedule is final until sealing. Only then can the trainer make the client drop out.
	canUpload atomic.Pointer[func() bool]
}

// startDeclaration returns nil if sendDelay is. uploadDeadline is that of the admission, which arrived at admissionTime.
func (attempt *Attempt) startDeclaration(
	ctx context.Context, sendDelay *durationpb.Duration, admissionTime, uploadDeadline time.Time, postpone func(context.Context),
) *declaration {
	if sendDelay == nil {
		return nil
	}
	// The server's time started when it sent the admission. A later deadline than the announced one shows a longer transit.
	transitTime := max(0, uploadDeadline.Sub(attempt.GetUploadDeadline()))
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	declared := &declaration{
		postponeTime:       admissionTime.Add(sendDelay.AsDuration() + roundwire.PostponeDelay - transitTime),
		postpone:           sync.OnceFunc(func() { postpone(ctx) }),
		cancelPostponement: cancel,
	}
	declared.timer = time.AfterFunc(time.Until(declared.postponeTime), func() {
		if canUpload := declared.canUpload.Load(); canUpload == nil || (*canUpload)() {
			declared.postpone()
		}
	})
	return declared
}

// startSchedule starts the training time now. If the upload would then miss its send_delay, it first postpones. A call during
// training would reveal whether the trainer has failed by then, and how busy it is.
func (update *Update) startSchedule() (err error) {
	declared := update.declaration
	if update.schedule, err = update.planSchedule(update.uploadDeadline); err != nil || declared == nil {
		return err
	}
	if update.schedule.latestSendTime.After(declared.postponeTime) {
		defer time.AfterFunc(time.Until(update.uploadDeadline)/postponeTimeoutDivisor, declared.cancelPostponement).Stop()
		declared.postpone()
		update.schedule, err = update.planSchedule(update.uploadDeadline)
	}
	schedule := update.schedule
	declared.canUpload.Store(new(func() bool { return update.canUpload(schedule) }))
	return err
}

// confirmUpload precedes sealing, which holds the mutex that canUpload needs.
func (declared *declaration) confirmUpload() {
	if declared != nil {
		declared.canUpload.Store(nil)
	}
}

// keepTimer makes a client postpone although it drops out.
func (declared *declaration) keepTimer() {
	if declared != nil {
		declared.isTimerKept.Store(true)
		declared.canUpload.Store(nil)
	}
}

// stopTimer follows the upload or the dropout.
func (declared *declaration) stopTimer() {
	if declared != nil && !declared.isTimerKept.Load() {
		declared.timer.Stop()
	}
}

// canUpload reports whether the client has not dropped out. Training has ended, unless Timing.SendImmediately is set.
func (update *Update) canUpload(schedule schedule) bool {
	update.mutex.Lock()
	defer update.mutex.Unlock()
	if update.stage == stageOpen && !update.attempt.timing.SendImmediately && !update.attempt.IsSampleVisible() {
		return update.progress.checkDeadline(schedule) == nil
	}
	return update.stage != stageDiscarded
}

func (attempt *Attempt) postponeUpload(ctx context.Context, clientIndex uint32) {
	request := &pomonav1.PostponeUploadRequest{Attempt: attempt.GetID(), ClientIndex: clientIndex}
	sendRequest := func(ctx context.Context, server server) error {
		if server.isRelay {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, relayPostponeTimeout)
			defer cancel()
		}
		ctx, service := server.control.bindService(ctx, server.address)
		_, err := service.PostponeUpload(ctx, request)
		return err
	}
	if err := attempt.callAggregator(ctx, sendRequest); err != nil {
		attempt.getLogger().Debug("cannot postpone the upload", "error", err)
	}
}
