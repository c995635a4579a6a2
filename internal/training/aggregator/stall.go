package aggregator

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

const (
	// trusteeStallTimeout is how long a study's calls to the trustees may keep failing. It doubles, up to maxStallTimeout,
	// each time that the study returns with the same charged round, which has then failed at the other aggregators too.
	trusteeStallTimeout = 10 * time.Second
	// ledgerStallTimeout is how long a study's reservations or commits may keep failing while the lease is renewed, as they do
	// on a link that carries only small calls. It doubles, up to maxStallTimeout, each time that a study stalls in the same
	// round, because the fault may be the ledger's.
	ledgerStallTimeout = 10 * time.Second
	// clientStallTimeout exceeds the interval of a waiting client's calls. It doubles, up to maxStallTimeout, each time
	// that a study stalls in the same round, because a study whose trainers have stopped looks the same.
	clientStallTimeout = roundwire.AwaitTimeout + 10*time.Second
	// maxStallTimeout is also how long after a stall the groups move no study here for balance.
	maxStallTimeout = 10 * time.Minute
)

// stallDetector finds the studies that this process may be unable to advance although it reaches the ledger: it gets no
// quorum of trustees, its large calls to the ledger fail, or too few of the study's clients reach it. Their groups move them to
// another aggregator, if there is one. It is safe for concurrent use.
type stallDetector struct {
	mutex         sync.Mutex // guards the fields below
	stallsByStudy map[string]*studyStall
	// deferralTimesByStudy has the time of each study's latest stall that this process probably caused.
	deferralTimesByStudy map[string]time.Time
	// unexplainedStalls has the studies that have lacked clients here since this process's latest release, and have not
	// returned in the same round. While it has one, this process may be cut off from all clients.
	unexplainedStalls map[string]struct{}
	// unexplainedDeferralTime is when one of them was last added, or a later study arrived to test this process.
	unexplainedDeferralTime time.Time
	// hasClientCalled is cleared when one of them is added. Clients also call for studies that run elsewhere, when asked to.
	hasClientCalled atomic.Bool
}

// studyStall lasts until this process releases a round of the study.
type studyStall struct {
	// round and assignmentNumber are those of the latest renewal.
	round, assignmentNumber uint64
	// clientStallRound is the round of the latest report for a lack of clients, or 0.
	clientStallRound uint64
	// idleStart is when the study was last assigned, called by a client, busy or reported.
	idleStart                                    time.Time
	clientTimeout, trusteeTimeout, ledgerTimeout time.Duration
	// The spans are of the failures since the last report.
	trusteeFailures, ledgerFailures, clientFailures failureSpan
}

type failureSpan struct{ firstTime, lastTime time.Time }

func (span *failureSpan) addFailure(now time.Time) {
	if span.lastTime = now; span.firstTime.IsZero() {
		span.firstTime = now
	}
}

func (span *failureSpan) getDuration() time.Duration { return span.lastTime.Sub(span.firstTime) }

func (detector *stallDetector) updateStall(study string, update func(*studyStall)) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if stall := detector.stallsByStudy[study]; stall != nil {
		update(stall)
	}
}

// recordClientCall takes any study, or none.
func (detector *stallDetector) recordClientCall(study string, now time.Time) {
	detector.hasClientCalled.Store(true)
	detector.updateStall(study, func(stall *studyStall) { stall.idleStart = now })
}

// recordClientFailure records an attempt that too few clients joined or finished.
func (detector *stallDetector) recordClientFailure(study string, now time.Time) {
	detector.updateStall(study, func(stall *studyStall) { stall.clientFailures.addFailure(now) })
}

func (detector *stallDetector) recordTrusteeFailure(study string, now time.Time) {
	detector.updateStall(study, func(stall *studyStall) { stall.trusteeFailures.addFailure(now) })
}

func (detector *stallDetector) recordLedgerFailure(study string, now time.Time) {
	detector.updateStall(study, func(stall *studyStall) { stall.ledgerFailures.addFailure(now) })
}

func (detector *stallDetector) recordRelease(study string) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	delete(detector.stallsByStudy, study)
	delete(detector.deferralTimesByStudy, study)
	delete(detector.deferralTimesByStudy, allStudies)
	clear(detector.unexplainedStalls)
}

// allStudies is the key in deferralTimesByStudy for the trustees, which any release shows to be reachable.
const allStudies = ""

// hasRecentStall reports whether this process should get no study that runs elsewhere.
func (detector *stallDetector) hasRecentStall(now time.Time) bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	maps.DeleteFunc(detector.deferralTimesByStudy, func(_ string, stallTime time.Time) bool { return now.Sub(stallTime) >= maxStallTimeout })
	return len(detector.deferralTimesByStudy) > 0 ||
		len(detector.unexplainedStalls) > 0 && (now.Sub(detector.unexplainedDeferralTime) < maxStallTimeout || !detector.hasClientCalled.Load())
}

// awaitsClient reports whether nothing has shown, since a study lacked clients here, that any client reaches this process.
func (detector *stallDetector) awaitsClient() bool {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	return len(detector.unexplainedStalls) > 0 && !detector.hasClientCalled.Load()
}

// listStalledStudies takes the studies of each renewal, and returns those to report in the next.
func (detector *stallDetector) listStalledStudies(studies []*pomonav1.Study, now time.Time) (names []string) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if detector.stallsByStudy == nil {
		detector.stallsByStudy, detector.deferralTimesByStudy = map[string]*studyStall{}, map[string]time.Time{}
		detector.unexplainedStalls = map[string]struct{}{}
	}
	for _, study := range studies {
		stall := detector.stallsByStudy[study.GetName()]
		if stall == nil {
			stall = &studyStall{}
			detector.stallsByStudy[study.GetName()] = stall
		}
		if study.GetCurrentRound() == stall.clientStallRound {
			// No other aggregator has advanced it either.
			delete(detector.unexplainedStalls, study.GetName())
		} else if study.GetCurrentRound() != stall.round && now.Sub(detector.unexplainedDeferralTime) >= maxStallTimeout {
			// One study suffices to find out whether enough clients reach this process again.
			detector.unexplainedDeferralTime = now
		}
		stall.applyRenewal(study, now)
		lacksClients := max(now.Sub(stall.idleStart), stall.clientFailures.getDuration()) >= stall.clientTimeout
		lacksTrustees := stall.trusteeFailures.getDuration() >= stall.trusteeTimeout
		if lacksTrustees && stall.trusteeTimeout == trusteeStallTimeout {
			detector.deferralTimesByStudy[allStudies] = now
		}
		lacksLedger := stall.ledgerFailures.getDuration() >= stall.ledgerTimeout
		if lacksLedger {
			if stall.ledgerTimeout == ledgerStallTimeout {
				detector.deferralTimesByStudy[study.GetName()] = now
			}
			stall.ledgerTimeout = min(2*stall.ledgerTimeout, maxStallTimeout)
		}
		if lacksClients {
			detector.deferAfterClientStall(study.GetName(), stall, now)
			stall.clientStallRound, stall.clientTimeout = stall.round, min(2*stall.clientTimeout, maxStallTimeout)
		}
		if lacksClients || lacksTrustees || lacksLedger {
			names = append(names, study.GetName())
			stall.restartTimeouts(now)
		}
	}
	return names
}

// deferAfterClientStall requires the mutex, and a stall whose clientStallRound is still that of the previous report.
func (detector *stallDetector) deferAfterClientStall(study string, stall *studyStall, now time.Time) {
	if stall.clientStallRound == stall.round {
		return
	}
	detector.unexplainedStalls[study], detector.unexplainedDeferralTime = struct{}{}, now
	detector.hasClientCalled.Store(false)
	// One stall may mean that the study has too few clients anywhere. This one has advanced elsewhere since the last.
	if stall.clientStallRound != 0 {
		detector.deferralTimesByStudy[study] = now
	}
}

func (stall *studyStall) applyRenewal(study *pomonav1.Study, now time.Time) {
	switch {
	case stall.idleStart.IsZero() || stall.round != study.GetCurrentRound():
		stall.clientTimeout, stall.trusteeTimeout, stall.ledgerTimeout = clientStallTimeout, trusteeStallTimeout, ledgerStallTimeout
		stall.restartTimeouts(now)
	case stall.assignmentNumber != study.GetAssignmentNumber():
		if study.GetReleasePending() {
			stall.trusteeTimeout = min(2*stall.trusteeTimeout, maxStallTimeout)
		}
		stall.restartTimeouts(now)
	case study.GetReleasePending() || study.GetUndecidedState() != pomonav1.OutcomeState_OUTCOME_STATE_UNSPECIFIED:
		stall.idleStart = now
	}
	stall.round, stall.assignmentNumber = study.GetCurrentRound(), study.GetAssignmentNumber()
}

func (stall *studyStall) restartTimeouts(now time.Time) {
	stall.idleStart, stall.trusteeFailures, stall.ledgerFailures, stall.clientFailures = now, failureSpan{}, failureSpan{}, failureSpan{}
}
