package router

import (
	"context"
	"slices"
	"sync"
	"time"

	peerv1 "github.com/pomona-consortium/pomona/api/pomona/peer/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

const (
	// clockSurveyInterval is how long one survey serves, advanced by monotonic time.
	clockSurveyInterval = 10 * time.Second
	// clockSurveyTimeout bounds the wait for further answers once the time is known.
	clockSurveyTimeout = time.Second
	// maxClockSpread is the difference up to which the clocks of a majority agree, so that the other answers are not awaited.
	maxClockSpread = time.Second
)

// ReadMajorityTime returns a time that the wall clocks of a majority of the catalog's voters have reached. The catalog never
// moves its time back, so a command that advances it must not carry the time of one node.
func (router *Router) ReadMajorityTime(ctx context.Context) (time.Time, error) {
	voters := placement.FindGroup(router.options.Placements.GetPlacement(), uint32(sharding.Catalog)).GetVoters()
	return router.clock.readTime(ctx, voters, router.readNodeTime)
}

func (router *Router) readNodeTime(ctx context.Context, nodeID uint64) (time.Time, error) {
	if nodeID == router.options.NodeID {
		return time.Now(), nil
	}
	response, err := router.describeNodeByAnyRoute(ctx, nodeID)
	if response.GetTimeUnixNs() == 0 {
		// A node below version 5 reports no time, and counts as agreeing with this one.
		return time.Now(), err
	}
	return time.Unix(0, response.TimeUnixNs), nil
}

// describeNodeByAnyRoute asks the other nodes for one that does not answer within clockSurveyTimeout, as across a cut link.
func (router *Router) describeNodeByAnyRoute(ctx context.Context, nodeID uint64) (*peerv1.ListReplicasResponse, error) {
	peer, found := router.FindPeer(nodeID)
	if !found {
		return nil, apierror.New(apierror.Unavailable, "node %d has no address", nodeID)
	}
	directCtx, cancel := context.WithTimeout(ctx, clockSurveyTimeout)
	defer cancel()
	if response, err := peer.DescribeNode(directCtx); err == nil || ctx.Err() != nil {
		return response, err
	}
	proxies := map[uint64]*peerv1.ListReplicasResponse{}
	for _, node := range router.options.Placements.ListNodes() {
		proxies[node.Id] = nil
	}
	delete(proxies, nodeID)
	if response := router.SurveyThroughProxies(ctx, proxies, []uint64{nodeID})[nodeID]; response != nil {
		return response, nil
	}
	// The node may only be slow.
	return peer.DescribeNode(ctx)
}

// majorityClock is safe for concurrent use, and the zero value is ready.
type majorityClock struct {
	mutex sync.Mutex
	// majorityTime has no monotonic reading, and was the majority's at surveyStart. Both are zero before the first survey.
	majorityTime, surveyStart time.Time
}

type nodeTimeReader func(ctx context.Context, nodeID uint64) (time.Time, error)

func (clock *majorityClock) readTime(ctx context.Context, voters []uint64, readNodeTime nodeTimeReader) (time.Time, error) {
	clock.mutex.Lock()
	majorityTime, surveyStart := clock.majorityTime, clock.surveyStart
	clock.mutex.Unlock()
	if surveyStart.IsZero() || time.Since(surveyStart) >= clockSurveyInterval {
		start := time.Now()
		// If no majority answers, the last survey still serves: the catalog may be reachable through a proxy.
		if surveyed := surveyClocks(ctx, start, voters, readNodeTime, !surveyStart.IsZero()); !surveyed.IsZero() {
			majorityTime, surveyStart = surveyed, start
			clock.mutex.Lock()
			clock.majorityTime, clock.surveyStart = majorityTime, surveyStart
			clock.mutex.Unlock()
		} else if surveyStart.IsZero() {
			return time.Time{}, apierror.New(apierror.Unavailable, "no majority of the catalog's %d voters has reported its time", len(voters))
		}
	}
	return majorityTime.Add(time.Since(surveyStart)), nil
}

// surveyClocks returns the latest time that a majority of voters had reached at start, or zero if no majority answers.
// Unless hasFallback is set, it waits for a majority until ctx ends.
func surveyClocks(ctx context.Context, start time.Time, voters []uint64, readNodeTime nodeTimeReader, hasFallback bool) (majorityTime time.Time) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan time.Time, len(voters))
	for _, nodeID := range voters {
		go func() {
			if nodeTime, err := readNodeTime(ctx, nodeID); err == nil {
				answers <- nodeTime.Round(0).Add(-time.Since(start))
			} else {
				answers <- time.Time{}
			}
		}()
	}
	// times is in descending order. A failure is the zero time, and so comes last.
	var times []time.Time
	majorityIndex, timeout := len(voters)/2, time.After(clockSurveyTimeout)
	for len(times) < len(voters) && (timeout != nil || majorityTime.IsZero() && !hasFallback) {
		select {
		case <-ctx.Done():
			return majorityTime
		case <-timeout:
			timeout = nil
		case nodeTime := <-answers:
			times = append(times, nodeTime)
			slices.SortFunc(times, func(left, right time.Time) int { return right.Compare(left) })
			if len(times) > majorityIndex {
				if majorityTime = times[majorityIndex]; !majorityTime.IsZero() && times[0].Sub(majorityTime) <= maxClockSpread {
					return majorityTime
				}
			}
		}
	}
	return majorityTime
}
