package agent

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"time"
)

// The service sees when an upload arrives, and no charge covers that. So three rules hold at every sampling rate:
//
//  1. The deadline and the send time are fixed before the trainer starts, from public values (this file).
//  2. The trainer computes every admitted patient, and the sampling coins only weight the sum (update.go).
//  3. An upload lacks at most one unfinished patient, who had half of the training time alone (progress.go).
//
// journal/fixed-send-time.md has the argument.
const (
	// These are fractions of one interval that starts with training, and ends at the upload deadline at the latest.
	// The gap after training absorbs sealing, and the random send time spreads a round's uploads.
	trainingEndFraction = 0.65
	sendStartFraction   = 0.75
	sendSpreadFraction  = 0.1

	// The gap is also at least these times for each coordinate, and for each of its pairwise masks. They are over three times what
	// one processor without SIMD needs, because an unfinished patient's call may keep computing beside the sealing.
	sealTimePerCoordinate = 120 * time.Nanosecond
	sealTimePerMask       = 2 * time.Nanosecond

	// firstTrainingTime is the default at a sampling rate of 1 until the trainer has been late.
	firstTrainingTime = 2 * time.Second
)

// Timing is what a hospital declares about its trainer. Package client documents the fields, and the zero value is safe.
type Timing struct {
	TrainingTime    time.Duration
	SkipUnsampled   bool
	SendImmediately bool
}

func (timing Timing) validate() error {
	if timing.TrainingTime < 0 {
		return fmt.Errorf("Timing.TrainingTime is %v, expected at least 0", timing.TrainingTime)
	}
	return nil
}

// SetTiming replaces the agent's Timing for the attempts that AwaitAttempt returns afterwards.
func (study *Study) SetTiming(timing Timing) error {
	if err := timing.validate(); err != nil {
		return err
	}
	// planSchedule would drop out of every attempt.
	if _, longest := study.GetTrainingWindow(); timing.SkipUnsampled && study.GetSpec().GetSamplingRate() < 1 && timing.TrainingTime > longest {
		return fmt.Errorf("%w: its training time is %v, expected at most the study's window of %v if unsampled patients are skipped; "+
			"ask for a longer upload_timeout", ErrTrainerTooSlow, timing.TrainingTime, longest)
	}
	study.timing.Store(&timing)
	return nil
}

// GetTrainingWindow returns the most training time that an attempt allows if joining lasts until join_timeout, and if it
// closes at once.
func (study *Study) GetTrainingWindow() (shortest, longest time.Duration) {
	return study.feed.computeTrainingWindow()
}

func (feed *feed) computeTrainingWindow() (shortest, longest time.Duration) {
	uploadTimeout, joinTimeout := feed.spec.GetUploadTimeout().AsDuration(), feed.spec.GetJoinTimeout().AsDuration()
	return scaleDuration(uploadTimeout-joinTimeout, trainingEndFraction), scaleDuration(uploadTimeout, trainingEndFraction)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

// IsSampleVisible reports whether the trainer gets only the sampled patients of a secret sample. Its failure or lateness
// then depends on the coins, so the client must not drop out over it.
func (attempt *Attempt) IsSampleVisible() bool {
	return attempt.timing.SkipUnsampled && attempt.getMechanism().SamplingRate < 1
}

// selectTrainingTime returns the time that the trainer gets if the upload deadline allows it.
//
// Without a declared time, a short default keeps the rounds of a small study short. It grows only after a dropout, which the
// service has seen, so it reveals no duration. It grows in two steps because each dropout costs the hospital a round.
// An evaluation gets no short default, because a hospital that drops out of it is missing from the study's results.
func (attempt *Attempt) selectTrainingTime() time.Duration {
	_, longest := attempt.feed.computeTrainingWindow()
	// The other half of the window is for the upload of a long vector.
	firstTime := max(firstTrainingTime, min(attempt.summationTime, longest/2))
	switch lateCount := attempt.trainer.lateCount.Load(); {
	case attempt.timing.TrainingTime > 0:
		return min(attempt.timing.TrainingTime, longest)
	case attempt.timing.SendImmediately || attempt.isEvaluation || attempt.getMechanism().SamplingRate < 1 || lateCount > 1:
		return longest
	case lateCount == 1:
		return min(max(longest/3, 2*firstTime), longest)
	default:
		return min(firstTime, longest)
	}
}

// schedule is the timing of one update. It depends on no record and no sampling coin.
type schedule struct {
	startTime, deadline time.Time
	// sendTime is a random time up to latestSendTime. Both are zero with Timing.SendImmediately.
	sendTime, latestSendTime time.Time
	// requestedTime is the result of selectTrainingTime.
	requestedTime time.Duration
}

func (schedule schedule) getTrainingTime() time.Duration {
	return schedule.deadline.Sub(schedule.startTime)
}

// getMarginTime returns the time by which all other patients must have finished if one is to count as zero.
func (schedule schedule) getMarginTime() time.Time {
	return schedule.startTime.Add(schedule.getTrainingTime() / 2)
}

// isExpired reports whether a result is too late for the update. Without a send time, no lateness can move the upload.
func (schedule schedule) isExpired(now time.Time) bool {
	return !schedule.sendTime.IsZero() && !now.Before(schedule.deadline)
}

// planSchedule starts the training time now. It must precede the trainer.
func (update *Update) planSchedule(uploadDeadline time.Time) (schedule, error) {
	attempt := update.attempt
	now, requestedTime := time.Now(), attempt.selectTrainingTime()
	if attempt.timing.SendImmediately {
		return schedule{startTime: now, deadline: uploadDeadline, requestedTime: requestedTime}, nil
	}
	timeLeft, sealTime := uploadDeadline.Sub(now), computeMaxSealTime(update.assignment.Context.GetMaskedLength(), len(update.assignment.Neighbors))
	// With sealTime as the gap, this training time still lets the last upload leave at the same fraction of timeLeft.
	timeBeforeSealing := scaleDuration(scaleDuration(timeLeft, sendStartFraction+sendSpreadFraction)-sealTime,
		trainingEndFraction/(trainingEndFraction+sendSpreadFraction))
	trainingTime := min(requestedTime, scaleDuration(timeLeft, trainingEndFraction), max(timeBeforeSealing, 0))
	if minTime := attempt.computeMinTrainingTime(requestedTime); trainingTime < minTime {
		return schedule{}, fmt.Errorf("%v is left for training after joining and downloading, expected at least %v; "+
			"declare a shorter training time, or ask for a longer upload_timeout: %w", roundDuration(trainingTime), roundDuration(minTime), ErrTrainerTooSlow)
	}
	return schedule{
		startTime:      now,
		deadline:       now.Add(trainingTime),
		sendTime:       now.Add(computeSendDelay(trainingTime, sealTime, rand.Float64())),
		latestSendTime: now.Add(computeSendDelay(trainingTime, sealTime, 1)),
		requestedTime:  requestedTime,
	}, nil
}

// computeSendDelay returns the time from the start of training until the upload, for a draw from 0 to 1.
func computeSendDelay(trainingTime, sealTime time.Duration, draw float64) time.Duration {
	gap := max(scaleDuration(trainingTime, sendStartFraction/trainingEndFraction-1), sealTime)
	return trainingTime + gap + scaleDuration(trainingTime, sendSpreadFraction*draw/trainingEndFraction)
}

// computeMaxSealTime reads only public values. A measured time would depend on the calls that run beside the measurement.
func computeMaxSealTime(coordinateCount, neighborCount int) time.Duration {
	return time.Duration(coordinateCount) * (sealTimePerCoordinate + time.Duration(neighborCount)*sealTimePerMask)
}

// computeMinTrainingTime returns the time below which the client drops out before its trainer reads a record. The aggregator sets
// the upload deadline, and could otherwise shorten it until one patient's duration, or the sample's size, decides the result.
func (attempt *Attempt) computeMinTrainingTime(requestedTime time.Duration) time.Duration {
	shortest, _ := attempt.feed.computeTrainingWindow()
	// A late trainer that sees the sample is charged for noise, so it needs all that it has declared.
	if attempt.IsSampleVisible() {
		return cmp.Or(attempt.timing.TrainingTime, shortest/2)
	}
	// A round of the recommended duration ends within half of the first value. An honest aggregator leaves shortest/2, less the
	// time in transit.
	return min(2*requestedTime/RecommendedTimeFactor, 2*shortest/5)
}

// isShortened reports whether an absent client or a slow download took training time, so that lateness is no fault of the trainer.
func (attempt *Attempt) isShortened(schedule schedule) bool {
	shortest, longest := attempt.feed.computeTrainingWindow()
	// A time below the second value means that joining lasted until about join_timeout.
	return schedule.getTrainingTime() < min(schedule.requestedTime, shortest+(longest-shortest)/10)
}
