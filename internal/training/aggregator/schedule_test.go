package aggregator

import (
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"

	"pgregory.net/rapid"
)

var testSchedule = schedule{
	startTime:     time.Unix(1_000_000, 0),
	period:        30 * time.Second,
	joinTimeout:   3 * time.Second,
	uploadTimeout: 18 * time.Second,
}

func getScheduleTime(seconds float64) time.Time {
	return testSchedule.startTime.Add(time.Duration(seconds * float64(time.Second)))
}

func TestPlanAttempt(t *testing.T) {
	for _, testCase := range []struct {
		name                         string
		now                          float64
		chargedSlot, expectedSlot    uint64
		expectedJoin, expectedUpload float64
		expectedDelay                time.Duration
	}{
		{name: "before the start", now: -5, expectedDelay: 5 * time.Second},
		{name: "at the start", now: 0, expectedSlot: 1, expectedJoin: 3, expectedUpload: 18},
		{name: "early in a slot", now: 61.5, chargedSlot: 2, expectedSlot: 3, expectedJoin: 63, expectedUpload: 78},
		{name: "retry with full windows", now: 63, expectedSlot: 3, expectedJoin: 66, expectedUpload: 81},
		{name: "retry with a cut upload window", now: 72, expectedSlot: 3, expectedJoin: 75, expectedUpload: 87},
		{name: "last retry with a full join window", now: 76.5, expectedSlot: 3, expectedJoin: 79.5, expectedUpload: 87},
		{name: "last retry that leaves time for the release", now: 78, expectedSlot: 3, expectedJoin: 79.5, expectedUpload: 87},
		{name: "retry that needs that time", now: 78.5, expectedSlot: 3, expectedJoin: 80, expectedUpload: 87.5},
		{name: "last retry", now: 81, expectedSlot: 3, expectedJoin: 82.5, expectedUpload: 90},
		{name: "too late for a retry", now: 81.5, expectedDelay: 8500 * time.Millisecond},
		{name: "slot is charged", now: 62, chargedSlot: 3, expectedDelay: 28 * time.Second},
		{name: "previous holder's clock was ahead", now: 62, chargedSlot: 4, expectedDelay: 28 * time.Second},
		{name: "previous holder's clock jumped", now: 60, chargedSlot: 900, expectedSlot: 3, expectedJoin: 63, expectedUpload: 78},
	} {
		planned, delay := testSchedule.planAttempt(getScheduleTime(testCase.now), testCase.chargedSlot)
		if delay != testCase.expectedDelay || planned.slot != testCase.expectedSlot {
			t.Errorf("%s: slot %d and delay %s, expected %d and %s",
				testCase.name, planned.slot, delay, testCase.expectedSlot, testCase.expectedDelay)
		}
		if delay == 0 &&
			(!planned.joinDeadline.Equal(getScheduleTime(testCase.expectedJoin)) || !planned.uploadDeadline.Equal(getScheduleTime(testCase.expectedUpload))) {
			t.Errorf("%s: plan is %+v, expected deadlines at %v s and %v s",
				testCase.name, planned, testCase.expectedJoin, testCase.expectedUpload)
		}
	}
}

func TestPlanAttemptWithoutPeriod(t *testing.T) {
	backToBack, now := testSchedule, getScheduleTime(100)
	backToBack.period = 0
	planned, delay := backToBack.planAttempt(now, 0)
	if delay != 0 || planned.slot != 0 || !planned.joinDeadline.Equal(getScheduleTime(103)) ||
		!planned.uploadDeadline.Equal(getScheduleTime(118)) {
		t.Errorf("plan is %+v with delay %s, expected full windows from now", planned, delay)
	}
}

func TestSlowReservationExtendsUploadsWithinSlot(t *testing.T) {
	planned, _ := testSchedule.planAttempt(getScheduleTime(0), 0)
	for admissionTime, expected := range map[float64]float64{3: 18, 10.5: 18, 12: 19.5, 25: 30} {
		if deadline := testSchedule.computeUploadDeadline(
			planned, getScheduleTime(admissionTime),
		); !deadline.Equal(getScheduleTime(expected)) {
			t.Errorf("admission at %v s: deadline is %s, expected %v s", admissionTime, deadline.Sub(testSchedule.startTime), expected)
		}
	}
}

func TestPlansNeverReachNextSlot(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawDuration := func(low, high time.Duration, label string) time.Duration {
			return time.Duration(rapid.Int64Range(int64(low), int64(high)).Draw(t, label))
		}
		drawn := schedule{startTime: time.Unix(0, 0), period: drawDuration(10*time.Millisecond, time.Hour, "period")}
		drawn.uploadTimeout = drawDuration(2*time.Millisecond, drawn.period, "uploadTimeout")
		drawn.joinTimeout = drawDuration(time.Millisecond, drawn.uploadTimeout-time.Millisecond, "joinTimeout")
		now := drawn.startTime.Add(drawDuration(0, 100*365*24*time.Hour, "now"))

		planned, delay := drawn.planAttempt(now, 0)
		if delay > 0 {
			now = now.Add(delay)
			if planned, delay = drawn.planAttempt(now, 0); delay != 0 || !planned.scheduledStart.Equal(now) {
				t.Fatalf("after the delay the plan is %+v with delay %s, expected a slot that starts at %s", planned, delay, now)
			}
		}
		latestDeadline := drawn.computeUploadDeadline(planned, planned.nextSlotStart)
		if !planned.joinDeadline.After(now) || !planned.uploadDeadline.After(planned.joinDeadline) ||
			latestDeadline.Before(planned.uploadDeadline) ||
			latestDeadline.After(planned.nextSlotStart) {
			t.Fatalf("plan at %s is %+v with latest deadline %s", now, planned, latestDeadline)
		}
		if _, delay := drawn.planAttempt(now, planned.slot); !now.Add(delay).Equal(planned.nextSlotStart) {
			t.Fatalf("delay in a charged slot is %s, expected to end at %s", delay, planned.nextSlotStart)
		}
	})
}

func TestJoiningStaysOpenWhileNewKeysArrive(t *testing.T) {
	const joinInterval = 70 * time.Millisecond
	for name, testCase := range map[string]struct {
		hasSignedKey                    bool
		joinCount                       int
		uploadTimeout, expectedDuration time.Duration
	}{
		"known keys":                 {false, 100, 18 * time.Second, 1600 * time.Millisecond},
		"new keys that end early":    {true, 10, 18 * time.Second, 1600 * time.Millisecond},
		"new keys past the deadline": {true, 30, 18 * time.Second, 30*joinInterval + 100*time.Millisecond},
		"limited by join_timeout":    {true, 100, 18 * time.Second, 3200 * time.Millisecond},
		"limited by training time":   {true, 100, 2 * time.Second, 1700 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			definition := &studyDefinition{
				spec:     &studyspec.Spec{},
				schedule: schedule{joinTimeout: 1600 * time.Millisecond, uploadTimeout: testCase.uploadTimeout},
			}
			planned, _ := definition.schedule.planAttempt(time.Now(), 0)
			open := &attempt{plan: planned, definition: definition, membersByClient: map[identity.Principal]*member{}}
			var joins sync.WaitGroup
			defer joins.Wait()
			joins.Go(func() {
				for index := range testCase.joinCount {
					time.Sleep(joinInterval)
					key := &identity.ClientKey{Principal: identity.Principal{Name: strconv.Itoa(index)}}
					if err := open.addMember(&member{key: key, hasSignedKey: testCase.hasSignedKey, patients: &patientList{}}); err != nil {
						t.Error(err)
					}
				}
			})
			err := open.waitForJoins(t.Context())
			if duration := time.Since(planned.scheduledStart); err != nil || duration != testCase.expectedDuration {
				t.Errorf("%s: joining took %s with error %v, expected %s", name, duration, err, testCase.expectedDuration)
			}
		})
	}
}

func TestSampledStudyKeepsAMarginAboveTheAgentsMinimum(t *testing.T) {
	for _, period := range []time.Duration{testSchedule.period, 0} {
		sampled := testSchedule
		sampled.isSampled, sampled.period = true, period
		planned, _ := sampled.planAttempt(getScheduleTime(0), 0)
		for _, admissionTime := range []time.Time{getScheduleTime(10), getScheduleTime(12)} {
			// Agents require 7.5 s.
			if timeLeft := sampled.computeUploadDeadline(planned, admissionTime).Sub(admissionTime); timeLeft < 11*time.Second {
				t.Errorf("with period %s, clients have %s, expected at least 11s", period, timeLeft)
			}
		}
	}
}

func TestHandoversBetweenSkewedClocksChargeOneRoundInEachPeriod(t *testing.T) {
	const periodCount = 20
	for _, handoverSeconds := range []int{1, 45, 100} {
		var holder schedule
		var chargedSlot uint64
		roundCount := 0
		for second := range periodCount * 30 {
			if second%handoverSeconds == 0 {
				holder = testSchedule
			}
			now := getScheduleTime(float64(second))
			if second/handoverSeconds%2 == 0 {
				now = now.Add(100 * testSchedule.period)
			}
			holder.alignSlots(now, chargedSlot)
			if planned, delay := holder.planAttempt(now, chargedSlot); delay == 0 {
				if planned.slot <= chargedSlot {
					t.Fatalf("slot is %d at %d s, expected more than the charged %d", planned.slot, second, chargedSlot)
				}
				chargedSlot, roundCount = planned.slot, roundCount+1
			}
		}
		if roundCount > periodCount || roundCount < periodCount/2 {
			t.Errorf("handovers every %d s: %d rounds in %d periods", handoverSeconds, roundCount, periodCount)
		}
	}
}

func TestSlotFromAClockThatJumpedDelaysAStudyByTwoPeriods(t *testing.T) {
	aligned := testSchedule
	aligned.alignSlots(getScheduleTime(60), 900)
	if planned, delay := aligned.planAttempt(getScheduleTime(120), 900); delay != 0 || planned.slot != 901 {
		t.Errorf("slot is %d with delay %s, expected 901 at once", planned.slot, delay)
	}
}

func TestStoredStudyWithAnAncientStartTimeHasRisingSlots(t *testing.T) {
	ancient := newSchedule(&studyspec.Spec{StudySpec: &pomonav1.StudySpec{
		StartTime: timestamppb.New(time.Time{}), Period: durationpb.New(30 * time.Second), SamplingRate: 1,
		JoinTimeout: durationpb.New(time.Second), UploadTimeout: durationpb.New(2 * time.Second),
	}})
	first, _ := ancient.planAttempt(time.Unix(3000, 0), 0)
	if second, _ := ancient.planAttempt(time.Unix(3030, 0), first.slot); second.slot != first.slot+1 {
		t.Errorf("slots are %d and %d, expected consecutive ones", first.slot, second.slot)
	}
}
