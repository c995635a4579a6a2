package aggregator

import "sync/atomic"

// When clients, networks or aggregators cannot carry all studies' uploads, every attempt loses more
// clients than it may, and none is charged. Studies then skip whole slots, so that the others fit.
// journal/overload.md has the measurements.
const (
	// An aggregator is overloaded while at least minLateStudyCount and 1/lateStudyDivisor of its
	// studies are late.
	minLateStudyCount = 3
	lateStudyDivisor  = 4
	// Each further abort multiplies a study's probability of using a slot by backoffFactor, and each
	// slot adds recoveryStep.
	backoffFactor = 0.5
	recoveryStep  = 0.05
)

// overloadDetector counts an aggregator's studies. It is safe for concurrent use.
type overloadDetector struct{ studyCount, lateStudyCount atomic.Int64 }

func (detector *overloadDetector) isOverloaded() bool {
	return detector.lateStudyCount.Load() >= max(minLateStudyCount, detector.studyCount.Load()/lateStudyDivisor)
}

// slotBackoff decides which slots one study skips. Only the study's goroutine may use it.
//
// A study is late from its second slot with an abort for dropouts, or its first while it is backing
// off, until its next charge. An outage does not make a study late: it can take an attempt's clients
// after they have joined, but those that are still away do not join the next one.
type slotBackoff struct {
	detector *overloadDetector
	// abortedSlot is the latest slot with an abort for dropouts, or zero if a charge has followed.
	abortedSlot     uint64
	isLate          bool
	skipProbability float64
	// isSkipped is the decision on decidedSlot.
	decidedSlot uint64
	isSkipped   bool
}

// addStudy returns the backoff of a new study. The caller must call removeStudy on it.
func (detector *overloadDetector) addStudy() *slotBackoff {
	detector.studyCount.Add(1)
	return &slotBackoff{detector: detector}
}

func (backoff *slotBackoff) removeStudy() {
	backoff.clearAborts()
	backoff.detector.studyCount.Add(-1)
}

// shouldSkipSlot decides once for each slot, so a retry is never skipped. Neither is the slot zero of
// a study without a period. draw is uniform in [0, 1).
func (backoff *slotBackoff) shouldSkipSlot(slot uint64, draw float64) bool {
	if slot != backoff.decidedSlot {
		backoff.decidedSlot, backoff.isSkipped = slot, draw < backoff.skipProbability
		backoff.skipProbability = max(0, backoff.skipProbability-recoveryStep)
	}
	return backoff.isSkipped
}

// recordAbort counts an attempt that too many clients dropped out of, at most once for each slot.
func (backoff *slotBackoff) recordAbort(slot uint64) {
	if slot == backoff.abortedSlot {
		return
	}
	if !backoff.isLate && (backoff.abortedSlot != 0 || backoff.skipProbability > 0) {
		backoff.isLate = true
		backoff.detector.lateStudyCount.Add(1)
	}
	backoff.abortedSlot = slot
	if backoff.detector.isOverloaded() {
		backoff.skipProbability = 1 - backoffFactor*(1-backoff.skipProbability)
	}
}

// clearAborts follows a charge.
func (backoff *slotBackoff) clearAborts() {
	if backoff.isLate {
		backoff.detector.lateStudyCount.Add(-1)
	}
	backoff.abortedSlot, backoff.isLate = 0, false
}
