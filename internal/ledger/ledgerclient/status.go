package ledgerclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// A node that is cut off, or that its peers refuse, sees what the last survivor of a lost ledger would. So the answer
// of one node counts only if it has no fault to report, or no other node knows better.

const (
	// viewTimeout covers a node's survey of the groups, and then of the aggregators.
	viewTimeout = 8 * time.Second
	// maxParallelViewCount bounds the concurrent surveys of one GetStatus.
	maxParallelViewCount = 8
	// maxReadinessViewCount bounds the surveys that one call starts while the catalog is down, which isolates every node.
	maxReadinessViewCount = 5
)

// GetReadiness calls LedgerService.GetReadiness. If the node is isolated, it returns the answer of another that is not.
func (client *Client) GetReadiness(
	ctx context.Context, request *pomonav1.GetReadinessRequest,
) (*pomonav1.GetReadinessResponse, error) {
	var isolation Isolation
	first, err := callLedger(WithIsolationFlag(ctx, &isolation), client, stub.GetReadiness, request, largeCall)
	if err != nil || isolation == "" || len(first.Problems) == 0 {
		return first, err
	}
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	attempts := client.makeAttempts()
	rand.Shuffle(len(attempts), func(i, j int) { attempts[i], attempts[j] = attempts[j], attempts[i] })
	attempts = attempts[:min(len(attempts), maxReadinessViewCount)]
	// Each attempt sends its answer, or nil.
	views := make(chan *pomonav1.GetReadinessResponse, len(attempts))
	for _, other := range attempts {
		go func() {
			view, _ := getStub().GetReadiness(context.WithValue(ctx, attemptKey{}, other), request)
			if other.responseHeader.Get(isolatedHeader) != "" {
				view = nil
			}
			views <- view
		}()
	}
	for range attempts {
		if view := <-views; view != nil {
			return view, nil
		}
	}
	return first, nil
}

// GetStatus calls LedgerService.GetStatus. If the answer lacks a node or a leader, it also asks the running nodes that no
// answer has reached. It returns the best answer, with NodeStatus.CutOff.
func (client *Client) GetStatus(ctx context.Context, request *pomonav1.GetStatusRequest) (*pomonav1.GetStatusResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A silent node delays both the answer and the probes, so those of a slow call start early.
	runningNodes := make(chan []*attempt, 1)
	probeTimer := time.AfterFunc(largeCall.silenceTimeout, func() { runningNodes <- client.probeNodes(ctx) })
	defer probeTimer.Stop()
	best, err := callLedger(ctx, client, stub.GetStatus, request, largeCall)
	if err != nil || countLeaderlessGroups(best)+countUnreachableNodes(best) == 0 {
		return best, err
	}
	if probeTimer.Stop() {
		runningNodes <- client.probeNodes(ctx)
	}
	unaskedNodes := <-runningNodes
	if err := ctx.Err(); err != nil && countLeaderlessGroups(best) > 0 {
		return nil, wrapContextError(err)
	}
	views := []*pomonav1.GetStatusResponse{best}
	for {
		unaskedNodes = slices.DeleteFunc(unaskedNodes, func(other *attempt) bool {
			return isReached(views, func(node *pomonav1.NodeStatus) bool { return node.Address == other.address })
		})
		if len(unaskedNodes) == 0 || ctx.Err() != nil {
			break
		}
		batch := unaskedNodes[:min(len(unaskedNodes), maxParallelViewCount)]
		for index, view := range fetchViews(ctx, batch, request) {
			if view == nil {
				continue
			}
			if views = append(views, view); compareViews(view, best) < 0 {
				best = view
				client.nodes.preferNode(batch[index].address)
			}
		}
		if ctx.Err() == nil {
			unaskedNodes = unaskedNodes[len(batch):]
		}
	}
	for _, node := range best.Nodes {
		// Without its answer, a process at the node's address may also be its replacement.
		mayRun := slices.ContainsFunc(unaskedNodes, func(other *attempt) bool { return other.address == node.Address })
		node.CutOff = !node.Reachable && (mayRun || isReached(views, func(other *pomonav1.NodeStatus) bool { return other.Id == node.Id }))
	}
	for _, view := range views {
		mergeDelays(best, view)
	}
	return best, nil
}

// fetchViews returns the status of each node, or nil in its place.
func fetchViews(ctx context.Context, nodes []*attempt, request *pomonav1.GetStatusRequest) []*pomonav1.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	views := make([]*pomonav1.GetStatusResponse, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { views[index], _ = getStub().GetStatus(context.WithValue(ctx, attemptKey{}, node), request) })
	}
	calls.Wait()
	return views
}

// mergeDelays raises the delays of status to those of view. Only a node that reaches a leader directly knows its group's.
func mergeDelays(status, view *pomonav1.GetStatusResponse) {
	for index, group := range status.Groups[:min(len(status.Groups), len(view.Groups))] {
		other := view.Groups[index]
		if other.CommitDelayMs <= group.CommitDelayMs || other.Kind != group.Kind || other.Index != group.Index {
			continue
		}
		group.CommitDelayMs = other.CommitDelayMs
		for _, replica := range group.Replicas {
			for _, otherReplica := range other.Replicas {
				if otherReplica.NodeId == replica.NodeId {
					replica.WriteDelayMs = max(replica.WriteDelayMs, otherReplica.WriteDelayMs)
				}
			}
		}
	}
}

// makeAttempts returns an attempt for each known node.
func (client *Client) makeAttempts() (attempts []*attempt) {
	for _, node := range client.nodes.orderNodes(&pomonav1.GetLayoutRequest{}) {
		attempts = append(attempts, &attempt{client: client, address: client.nodes.getAddress(node)})
	}
	return attempts
}

// probeNodes returns an attempt for each known node that responds to a GetLayout within probeTimeout, even with an error.
func (client *Client) probeNodes(ctx context.Context) []*attempt {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	attempts := client.makeAttempts()
	var probes sync.WaitGroup
	for _, probe := range attempts {
		probes.Go(func() {
			_, _ = getStub().GetLayout(context.WithValue(ctx, attemptKey{}, probe), &pomonav1.GetLayoutRequest{})
		})
	}
	probes.Wait()
	return slices.DeleteFunc(attempts, func(probe *attempt) bool { return probe.responseHeader == nil })
}

// isReached reports whether any of views has a reachable node for which isSelected is true.
func isReached(views []*pomonav1.GetStatusResponse, isSelected func(*pomonav1.NodeStatus) bool) bool {
	return slices.ContainsFunc(views, func(view *pomonav1.GetStatusResponse) bool {
		return slices.ContainsFunc(view.Nodes, func(node *pomonav1.NodeStatus) bool { return node.Reachable && isSelected(node) })
	})
}

// compareViews puts first the status whose node knows most of the ledger.
func compareViews(left, right *pomonav1.GetStatusResponse) int {
	return cmp.Or(
		cmp.Compare(countLeaderlessGroups(left)-len(left.Groups), countLeaderlessGroups(right)-len(right.Groups)),
		cmp.Compare(right.PlacementVersion, left.PlacementVersion),
		cmp.Compare(countUnreachableNodes(left), countUnreachableNodes(right)),
	)
}

func countLeaderlessGroups(status *pomonav1.GetStatusResponse) (groupCount int) {
	for _, group := range status.Groups {
		if group.LeaderNodeId == 0 {
			groupCount++
		}
	}
	return groupCount
}

// countUnreachableNodes leaves out the excused ones, which never return.
func countUnreachableNodes(status *pomonav1.GetStatusResponse) (nodeCount int) {
	for _, node := range status.Nodes {
		if !node.Reachable && !node.Excused {
			nodeCount++
		}
	}
	return nodeCount
}
