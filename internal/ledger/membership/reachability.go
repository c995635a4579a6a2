package membership

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
)

const (
	// A node that answers no survey for unreachableDelay gets no replica that another node can take. A restart is shorter.
	unreachableDelay = 10 * time.Second
	// surveyInterval applies while replicas move, and idleSurveyInterval otherwise.
	surveyInterval     = 2 * time.Second
	idleSurveyInterval = 10 * time.Second
)

// reachability is what the catalog's leader knows of the nodes. Only the planner's goroutine uses it.
type reachability struct {
	// failureTimes has the time of the first survey that each node has missed since its last answer.
	failureTimes map[uint64]time.Time
	// silenceTimes is like failureTimes, but an answer to another node counts too.
	silenceTimes map[uint64]time.Time
	// surveyTime is when the last survey ended.
	surveyTime time.Time
	// hasNewSurvey is set from the end of a survey until consumeCompleteSurvey.
	hasNewSurvey bool
}

// consumeCompleteSurvey reports, once for each survey, whether every active node has answered it.
func (known *reachability) consumeCompleteSurvey(current *statev1.Placement) bool {
	isComplete := known.hasNewSurvey
	for nodeID := range known.failureTimes {
		isComplete = isComplete && placement.FindNode(current.Nodes, nodeID).GetState() != placement.Active
	}
	known.hasNewSurvey = false
	return isComplete
}

// findOutages surveys the nodes if that is due. The first call only starts the interval. A node's outage lasts
// from the first survey that it missed to the last one, so a new leader of the catalog counts from zero.
func (manager *Manager) findOutages(ctx context.Context, known *reachability, isRebalancing bool) (outages placement.Outages) {
	interval := min(idleSurveyInterval, manager.ReplacementDelay/2)
	if isRebalancing {
		interval = surveyInterval
	}
	if now := time.Now(); known.surveyTime.IsZero() {
		known.surveyTime = now
	} else if now.Sub(known.surveyTime) >= interval {
		failedIDs, silentIDs := manager.listMissingNodes(ctx)
		known.failureTimes, known.silenceTimes = carryTimes(known.failureTimes, failedIDs, now), carryTimes(known.silenceTimes, silentIDs, now)
		known.surveyTime, known.hasNewSurvey = time.Now(), true
	}
	for _, nodeID := range slices.Sorted(maps.Keys(known.failureTimes)) {
		switch silenceTime, isSilent := known.silenceTimes[nodeID]; {
		case isSilent && known.surveyTime.Sub(silenceTime) >= manager.ReplacementDelay:
			outages.DeadIDs = append(outages.DeadIDs, nodeID)
		case known.surveyTime.Sub(known.failureTimes[nodeID]) >= unreachableDelay:
			outages.UnreachableIDs = append(outages.UnreachableIDs, nodeID)
		}
	}
	return outages
}

// listMissingNodes returns the nodes that do not answer this one, and those of them that answer no other node either.
func (manager *Manager) listMissingNodes(ctx context.Context) (failedIDs, silentIDs []uint64) {
	surveyCtx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	descriptions := manager.Router.SurveyNodes(surveyCtx)
	for _, node := range manager.Placements.ListNodes() {
		if descriptions[node.Id] == nil {
			failedIDs = append(failedIDs, node.Id)
		}
	}
	proxied := manager.Router.SurveyThroughProxies(ctx, descriptions, failedIDs)
	return failedIDs, slices.DeleteFunc(slices.Clone(failedIDs), func(nodeID uint64) bool { return proxied[nodeID] != nil })
}

// carryTimes returns the time in previous of each of nodeIDs, or now for one that has none.
func carryTimes(previous map[uint64]time.Time, nodeIDs []uint64, now time.Time) map[uint64]time.Time {
	times := map[uint64]time.Time{}
	for _, nodeID := range nodeIDs {
		times[nodeID] = cmp.Or(previous[nodeID], now)
	}
	return times
}
