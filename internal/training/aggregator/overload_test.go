package aggregator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// The simulated schedule has the default proportions, and one study's slot starts at each tick.
const (
	simulatedStudyCount = 150
	periodTicks         = simulatedStudyCount
	joinTicks           = periodTicks / 10
	trainingTicks       = periodTicks / 5
	uploadTicks         = periodTicks * 6 / 10
)

// simulateUploads passes all studies' uploads through one queue, which discards those past their
// deadline. capacities has, for each period, the fraction of the scheduled uploads that the queue can
// serve. The result is, for each period, the fraction of the studies that were charged.
func simulateUploads(capacities []float64, hasBackoff bool) (chargedFractions []float64) {
	// One client uploads at each tick of training, and a round needs three quarters of them.
	const clientCount = trainingTicks
	type simulatedAttempt struct{ deadline, uploadCount int }
	var detector overloadDetector
	var backoffs [simulatedStudyCount]*slotBackoff
	for study := range backoffs {
		backoffs[study] = detector.addStudy()
	}
	random, attemptsByStart := rand.New(rand.NewPCG(1, 2)), map[int]*simulatedAttempt{}
	chargedFractions = make([]float64, len(capacities))
	var queue []*simulatedAttempt
	var credit float64
	for tick := range periodTicks * len(capacities) {
		if !hasBackoff || !backoffs[tick%periodTicks].shouldSkipSlot(uint64(tick/periodTicks+1), random.Float64()) {
			attemptsByStart[tick] = &simulatedAttempt{deadline: tick + uploadTicks}
		}
		for client := range clientCount {
			if attempt := attemptsByStart[tick-joinTicks-client]; attempt != nil {
				queue = append(queue, attempt)
			}
		}
		for credit = min(credit, 1) + clientCount*capacities[tick/periodTicks]; credit >= 1 && len(queue) > 0; queue = queue[1:] {
			if tick < queue[0].deadline {
				queue[0].uploadCount++
				credit--
			}
		}
		switch start := tick - uploadTicks; {
		case attemptsByStart[start] == nil:
		case 4*attemptsByStart[start].uploadCount < 3*clientCount:
			backoffs[start%periodTicks].recordAbort(uint64(start/periodTicks + 1))
		default:
			backoffs[start%periodTicks].clearAborts()
			chargedFractions[tick/periodTicks] += 1.0 / simulatedStudyCount
		}
	}
	return chargedFractions
}

func computeMean(values []float64) (mean float64) {
	for _, value := range values {
		mean += value / float64(len(values))
	}
	return mean
}

func TestBackoffUsesMostOfAnOverloadedCapacity(t *testing.T) {
	const periodCount, recoveryPeriodCount = 60, 21
	for _, capacity := range []float64{0.7, 0.5} {
		capacities := slices.Concat(slices.Repeat([]float64{capacity}, periodCount), slices.Repeat([]float64{1.1}, recoveryPeriodCount+1))
		if fraction := computeMean(simulateUploads(capacities, false)[:periodCount]); fraction > capacity/10 {
			t.Errorf("capacity %v: %.2f of the slots are charged without backoff, expected the simulation to collapse", capacity, fraction)
		}
		fractions := simulateUploads(capacities, true)
		if fraction := computeMean(fractions[:periodCount]); fraction < 0.75*capacity {
			t.Errorf("capacity %v: %.2f of the slots are charged, expected at least 0.75 times the capacity", capacity, fraction)
		}
		if fraction := fractions[len(fractions)-1]; fraction < 0.999 {
			t.Errorf("capacity %v: %.2f of the slots are charged %d periods after the overload, expected all",
				capacity, fraction, recoveryPeriodCount)
		}
	}
}

func TestOnlyWidespreadRepeatedAbortsSkipSlots(t *testing.T) {
	for name, testCase := range map[string]struct {
		studyCount   int
		isAborted    func(study int, slot uint64) bool
		expectedSkip bool
	}{
		"outages of one slot":        {40, func(_ int, slot uint64) bool { return slot%2 == 0 }, false},
		"a minority always aborts":   {40, func(study int, _ uint64) bool { return study < 40/lateStudyDivisor-1 }, false},
		"too few studies to compare": {minLateStudyCount - 1, func(int, uint64) bool { return true }, false},
		"enough studies abort twice": {40, func(study int, slot uint64) bool { return study < 40/lateStudyDivisor && slot <= 2 }, true},
	} {
		var detector overloadDetector
		backoffs, maySkip := make([]*slotBackoff, testCase.studyCount), false
		for study := range backoffs {
			backoffs[study] = detector.addStudy()
		}
		for slot := uint64(1); slot <= 20; slot++ {
			for study, backoff := range backoffs {
				maySkip = backoff.shouldSkipSlot(slot, 0) || maySkip
				if testCase.isAborted(study, slot) {
					backoff.recordAbort(slot)
					backoff.recordAbort(slot)
				} else {
					backoff.clearAborts()
				}
			}
		}
		for _, backoff := range backoffs {
			backoff.removeStudy()
		}
		if lateCount := detector.lateStudyCount.Load(); maySkip != testCase.expectedSkip || lateCount != 0 {
			t.Errorf("%s: maySkip is %t with %d removed studies late, expected %t and 0", name, maySkip, lateCount, testCase.expectedSkip)
		}
	}
}

func TestRetryIsNeverSkipped(t *testing.T) {
	backoff := slotBackoff{skipProbability: 0.5}
	if backoff.shouldSkipSlot(0, 0) || backoff.shouldSkipSlot(7, 0.9) || backoff.shouldSkipSlot(7, 0) || !backoff.shouldSkipSlot(8, 0) {
		t.Errorf("backoff is %+v, expected only slot 8 to be skipped", backoff)
	}
}

// This test is not parallel, because every test that sheds a round increments the global skippedSlotCounter.
func TestOverloadedStudySkipsASlotAndResumes(t *testing.T) {
	cluster := startCluster(t)
	// The test's study completes the count of late studies.
	cluster.startAggregator(t, "only", func(started *aggregator) { started.overload.lateStudyCount.Store(minLateStudyCount - 1) })
	study := cluster.createStudy(t, "overloaded", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.Period, spec.JoinTimeout, spec.UploadTimeout = durationpb.New(2*time.Second), durationpb.New(time.Second),
			durationpb.New(1800*time.Millisecond)
	})
	registry := prometheus.NewRegistry()
	registry.MustRegister(skippedSlotCounter)
	countSkips := func() float64 { return requireValue(registry.Gather())(t)[0].GetMetric()[0].GetCounter().GetValue() }
	var announced announcedAttempt
	for attemptCount, initialCount := 0, countSkips(); countSkips() == initialCount; attemptCount++ {
		if attemptCount == 20 {
			t.Fatalf("no slot is skipped after %d attempts without uploads", attemptCount)
		}
		announced = study.waitForAttempt(announced.GetAttempt())
		// A busy machine can miss these short deadlines, which only takes another attempt.
		_, _ = study.tryJoins(announced, study.clients)
	}
	var joined []*participation
	pollUntil(t, func(context.Context) (err error) {
		announced = study.waitForAttempt(announced.GetAttempt())
		joined, err = study.tryJoins(announced, study.clients)
		for index := 0; err == nil && index < len(joined); index++ {
			_, err = joined[index].sendUpload()
		}
		return err
	})
	study.waitForRelease(joined)
	if text := fmt.Sprint(study.listAttempts()); !strings.Contains(text, "shed the round; the bottleneck is network") {
		t.Errorf("attempts are %s, expected one that records the skipped slot", text)
	}
}
