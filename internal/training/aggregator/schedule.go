package aggregator

import (
	"time"

	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// schedule divides time into a study's slots, and gives each attempt its deadlines.
type schedule struct {
	startTime time.Time
	// period is zero for a study whose rounds run back to back.
	period, joinTimeout, uploadTimeout time.Duration
	isSampled                          bool
	// slotOffset is added to the slots of this process's clock. See alignSlots.
	slotOffset uint64
}

// maxReservationDelay exceeds a reservation's wait for a slow shard.
const maxReservationDelay = 5 * time.Second

// plan holds the times of one attempt. They carry the monotonic reading of the time that they were
// computed from, so a later jump of the wall clock does not move them.
type plan struct {
	// slot counts periods from 1. It is zero for a study without a period.
	slot                         uint64
	scheduledStart               time.Time
	joinDeadline, uploadDeadline time.Time
	// latestUploadDeadline is the furthest that uploadDeadline may move.
	latestUploadDeadline time.Time
	// nextSlotStart is zero for a study without a period.
	nextSlotStart time.Time
}

func newSchedule(spec *studyspec.Spec) schedule {
	startTime := spec.GetStartTime().AsTime()
	if startTime.Year() < studyspec.MinStartYear {
		// Only a stored study can start so early.
		startTime = time.Unix(0, 0)
	}
	return schedule{
		startTime:     startTime,
		isSampled:     spec.GetSamplingRate() < 1,
		period:        spec.GetPeriod().AsDuration(),
		joinTimeout:   spec.GetJoinTimeout().AsDuration(),
		uploadTimeout: spec.GetUploadTimeout().AsDuration(),
	}
}

// hasShortPeriod reports whether a failed attempt in every slot would flood the audit log.
func (schedule schedule) hasShortPeriod() bool {
	return schedule.period > 0 && schedule.period < minRetryPeriod
}

// getMinTrainingTime returns the shortest time between admission and the upload deadline that is
// worth an attempt.
func (schedule schedule) getMinTrainingTime() time.Duration {
	trainingTime := schedule.uploadTimeout - schedule.joinTimeout
	if schedule.isSampled {
		// An agent with a secret sample requires half of trainingTime when the admission reaches it.
		return trainingTime / 4 * 3
	}
	return trainingTime / 2
}

// alignSlots raises slotOffset if chargedSlot comes from a clock that was more than a period ahead of now. Slot numbers
// then keep rising by one in each period, so no handover charges a slot again, and a clock that jumped costs at most two.
func (schedule *schedule) alignSlots(now time.Time, chargedSlot uint64) {
	if schedule.period > 0 {
		nextSlot := uint64(max(now.Sub(schedule.startTime), 0)/schedule.period) + 2
		schedule.slotOffset = max(schedule.slotOffset, chargedSlot-min(chargedSlot, nextSlot))
	}
}

// planAttempt returns the plan of an attempt that opens at now. If none may, it returns the
// positive delay after which to ask again. chargedSlot is the slot of the last charged round.
func (schedule schedule) planAttempt(now time.Time, chargedSlot uint64) (plan, time.Duration) {
	if now.Before(schedule.startTime) {
		return plan{}, schedule.startTime.Sub(now)
	}
	if schedule.period == 0 {
		uploadDeadline := now.Add(schedule.uploadTimeout)
		return plan{
			scheduledStart:       now,
			joinDeadline:         now.Add(schedule.joinTimeout),
			uploadDeadline:       uploadDeadline,
			latestUploadDeadline: uploadDeadline.Add(maxReservationDelay),
		}, 0
	}

	sinceStart := now.Sub(schedule.startTime)
	slot, sinceSlotStart := uint64(sinceStart/schedule.period)+1+schedule.slotOffset, sinceStart%schedule.period
	slotStart := now.Add(-sinceSlotStart)
	// Deadlines that count from the slot's start keep the cadence, but an attempt that has missed
	// half of that join window starts its own.
	windowStart := slotStart
	if sinceSlotStart > schedule.joinTimeout/2 {
		windowStart = now
	}
	// The last tenth of the period is for the release. Only an attempt that would otherwise lack training time uses it.
	timelyUploadDeadline := slotStart.Add(max(schedule.period/10*9, schedule.uploadTimeout))
	planned := plan{
		slot:                 slot,
		scheduledStart:       slotStart,
		joinDeadline:         windowStart.Add(schedule.joinTimeout),
		uploadDeadline:       findEarlier(windowStart.Add(schedule.uploadTimeout), timelyUploadDeadline),
		latestUploadDeadline: slotStart.Add(max(schedule.period, schedule.uploadTimeout)),
		nextSlotStart:        slotStart.Add(schedule.period),
	}
	// A late attempt gives up as much as half of its join window too, so that a failure near the usual upload deadline still
	// leaves time for a retry. Its clients are already waiting.
	if shortfall := schedule.getMinTrainingTime() - planned.uploadDeadline.Sub(planned.joinDeadline); shortfall > 0 && windowStart != slotStart {
		planned.joinDeadline = planned.joinDeadline.Add(-min(shortfall, schedule.joinTimeout/2))
		planned.uploadDeadline = schedule.computeUploadDeadline(planned, planned.joinDeadline)
	}
	// The next slot can be the charged one if the previous lease holder's clock was ahead. After
	// alignSlots, no later one can.
	isCharged := chargedSlot == slot || chargedSlot == slot+1
	if isCharged || planned.uploadDeadline.Sub(planned.joinDeadline) < schedule.getMinTrainingTime() {
		return plan{}, schedule.period - sinceSlotStart
	}
	return planned, 0
}

// computeJoinDeadline returns the join deadline of an attempt whose latest join with a new key was at
// lastSignedKeyTime. Verifying 20,000 keys takes about 5 CPU s, so joining stays open while such joins
// continue, for at most another joinTimeout and a quarter of the planned training time.
func (schedule schedule) computeJoinDeadline(planned plan, lastSignedKeyTime time.Time) time.Time {
	extension := lastSignedKeyTime.Add(schedule.joinTimeout / 16).Sub(planned.joinDeadline)
	return planned.joinDeadline.Add(max(0, min(extension, schedule.joinTimeout, planned.uploadDeadline.Sub(planned.joinDeadline)/4)))
}

// computeUploadDeadline returns the upload deadline of an attempt whose clients are admitted at now.
// It is later than planned only if the reservation was slow enough to leave too little training time.
func (schedule schedule) computeUploadDeadline(planned plan, now time.Time) time.Time {
	if planned.uploadDeadline.Sub(now) >= schedule.getMinTrainingTime() {
		return planned.uploadDeadline
	}
	return findEarlier(now.Add(schedule.getMinTrainingTime()), planned.latestUploadDeadline)
}

func findEarlier(first, second time.Time) time.Time {
	if second.Before(first) {
		return second
	}
	return first
}
