package aggregator

import (
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	// trusteeStallTimeout is how long a study's calls to the trustees may keep failing.
	trusteeStallTimeout = 10 * time.Second
	// clientStallTimeout exceeds the interval of a waiting client's calls. It doubles, up to maxStallTimeout, each time
	// that a study stalls in the same round, because an idle study looks the same.
	clientStallTimeout = roundwire.AwaitTimeout + 10*time.Second
	// maxStallTimeout is also how long after a stall the groups move no study here for balance.
	maxStallTimeout = 10 * time.Minute
)

// stallDetector finds the studies that this process may be unable to advance although it reaches the ledger: it gets no
// quorum of trustees, or no client calls it. Their groups move them to another aggregator, if there is one. It is safe
// for concurrent use.
type stallDetector struct {
	mutex          sync.Mutex // guards the fields below
	lastClientTime time.Time
	// lastStallTime is zero if a release has followed.
	lastStallTime time.Time
	stallsByStudy map[string]*studyStall
}

type studyStall struct {
	// round and assignmentNumber are those of the latest renewal.
	round, assignmentNumber uint64
	// idleStart is when the study was last assigned, busy or reported.
	idleStart     time.Time
	clientTimeout time.Duration
	// firstFailureTime and lastFailureTime span the failures of the trustees since the last report.
	firstFailureTime, lastFailureTime time.Time
}

func (detector *stallDetector) recordClientCall(now time.Time) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.lastClientTime = now
}

func (detector *stallDetector) recordTrusteeFailure(study string, now time.Time) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if stall := detector.stallsByStudy[study]; stall != nil {
		if stall.lastFailureTime = now; stall.firstFailureTime.IsZero() {
			stall.firstFailureTime = now
		}
	}
}

func (detector *stallDetector) recordRelease(study string) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.lastStallTime = time.Time{}
	delete(detector.stallsByStudy, study)
}

// hasRecentStall reports whether this process should get no study that runs elsewhere.
func (detector *stallDetector) hasRecentStall(now time.Time) bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return now.Sub(detector.lastStallTime) < maxStallTimeout
}

// listStalledStudies takes the studies of each renewal, and returns those to report in the next.
func (detector *stallDetector) listStalledStudies(studies []*pomonav1.Study, now time.Time) (names []string) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.stallsByStudy == nil {
		detector.stallsByStudy = map[string]*studyStall{}
	}
	for _, study := range studies {
		stall := detector.stallsByStudy[study.GetName()]
		if stall == nil || stall.round != study.GetCurrentRound() {
			stall = &studyStall{round: study.GetCurrentRound(), clientTimeout: clientStallTimeout}
			detector.stallsByStudy[study.GetName()] = stall
		}
		if stall.idleStart.IsZero() || stall.assignmentNumber != study.GetAssignmentNumber() {
			stall.assignmentNumber = study.GetAssignmentNumber()
			stall.restartTimeouts(now)
		}
		if study.GetReleasePending() || study.GetUndecidedState() != pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED {
			stall.idleStart = now
		}
		lacksClients := min(now.Sub(stall.idleStart), now.Sub(detector.lastClientTime)) >= stall.clientTimeout
		lacksTrustees := stall.lastFailureTime.Sub(stall.firstFailureTime) >= trusteeStallTimeout
		// A study that has never run, or that has stalled here in this round before, may have no clients anywhere.
		if lacksTrustees || lacksClients && stall.round > 1 && stall.clientTimeout == clientStallTimeout {
			detector.lastStallTime = now
		}
		if lacksClients {
			stall.clientTimeout = min(2*stall.clientTimeout, maxStallTimeout)
		}
		if lacksClients || lacksTrustees {
			names = append(names, study.GetName())
			stall.restartTimeouts(now)
		}
	}
	return names
}

func (stall *studyStall) restartTimeouts(now time.Time) {
	stall.idleStart, stall.firstFailureTime, stall.lastFailureTime = now, time.Time{}, time.Time{}
}
