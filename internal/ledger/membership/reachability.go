package membership

import (
	"context"
	"slices"
	"time"
)

const (
	// A node that answers no survey for unreachableDelay gets no replica that another node can take. A restart is shorter.
	unreachableDelay = 10 * time.Second
	surveyInterval   = 2 * time.Second
)

// reachability is what the catalog's leader knows of the nodes while replicas move. Only the planner's goroutine uses it.
type reachability struct {
	// failureTimes has the time of the first survey that each node has missed since its last answer.
	failureTimes   map[uint64]time.Time
	nextSurveyTime time.Time
}

// listUnreachableNodes surveys the nodes if that is due. The first call only starts the interval, so that a short
// rebalancing needs no survey.
func (manager *Manager) listUnreachableNodes(ctx context.Context, known *reachability) (nodeIDs []uint64) {
	if now := time.Now(); known.nextSurveyTime.IsZero() {
		known.nextSurveyTime = now.Add(surveyInterval)
	} else if now.After(known.nextSurveyTime) {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		descriptions, failureTimes := manager.Router.SurveyNodes(ctx), map[uint64]time.Time{}
		for _, node := range manager.Placements.ListNodes() {
			if failureTime, found := known.failureTimes[node.Id]; descriptions[node.Id] == nil && found {
				failureTimes[node.Id] = failureTime
			} else if descriptions[node.Id] == nil {
				failureTimes[node.Id] = now
			}
		}
		known.failureTimes, known.nextSurveyTime = failureTimes, time.Now().Add(surveyInterval)
	}
	for nodeID, failureTime := range known.failureTimes {
		if time.Since(failureTime) >= unreachableDelay {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}
