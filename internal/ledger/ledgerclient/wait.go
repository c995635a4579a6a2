package ledgerclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
)

// statusInterval is the least pause between two polls. A poll asks every node,
// so the pause is longer in a large cluster.
const (
	statusInterval        = 200 * time.Millisecond
	statusIntervalPerNode = 10 * time.Millisecond
)

// maxRecoveredWriteDelay is the write delay above which a quorum should not have to depend on a replica.
const maxRecoveredWriteDelay = 3 * time.Second

// WaitForStatus polls the status until check returns nil. When ctx ends first, it
// returns the last status, which may be nil, and the last error of check or of the call.
func WaitForStatus(
	ctx context.Context, ledger pomonav1connect.LedgerServiceClient, request *pomonav1.GetStatusRequest,
	check func(*pomonav1.GetStatusResponse) error,
) (status *pomonav1.GetStatusResponse, err error) {
	for {
		response, callErr := ledger.GetStatus(ctx, request)
		switch {
		case callErr == nil:
			if status, err = response, check(response); err == nil {
				return status, nil
			}
		case status == nil:
			err = callErr
		}
		if callErr != nil && ctx.Err() == nil && !apierror.IsRetryable(callErr) {
			return status, callErr
		}
		if transport.Sleep(ctx, statusInterval+time.Duration(len(status.GetNodes()))*statusIntervalPerNode) != nil {
			return status, err
		}
	}
}

// CheckRecovered returns nil if every group has a leader and all of its replicas
// answer, have recovered, count in its quorums and store its entries, so that one more node may stop.
func CheckRecovered(status *pomonav1.GetStatusResponse) error {
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if replica.Recovering {
				return fmt.Errorf("the replica of %s on node %d is recovering, and awaits nodes %v",
					sharding.MakeGroupID(group.Kind, group.Index), replica.NodeId, replica.AwaitedNodeIds)
			}
		}
	}
	for _, group := range status.Groups {
		if group.LeaderNodeId == 0 {
			return fmt.Errorf("%s has no leader", sharding.MakeGroupID(group.Kind, group.Index))
		}
		for _, replica := range group.Replicas {
			if !replica.Reachable {
				return fmt.Errorf("the replica of %s on node %d does not answer",
					sharding.MakeGroupID(group.Kind, group.Index), replica.NodeId)
			}
		}
		for _, replica := range group.Replicas {
			if len(replica.AbsentNodeIds) > 0 {
				return fmt.Errorf("%s has not readmitted nodes %v", sharding.MakeGroupID(group.Kind, group.Index), replica.AbsentNodeIds)
			}
		}
		for _, replica := range group.Replicas {
			if delay := time.Duration(replica.WriteDelayMs) * time.Millisecond; delay > maxRecoveredWriteDelay {
				return fmt.Errorf("the replica of %s on node %d takes %v to store an entry",
					sharding.MakeGroupID(group.Kind, group.Index), replica.NodeId, delay.Round(time.Second))
			}
		}
	}
	return nil
}

// RecoveryCheck is [CheckRecovered] for a series of statuses. It also requires each replica to have applied what its
// leader had up to maxRecoveredWriteDelay earlier. That needs no delay from the leader, which one of version 4 does not report.
// The zero value is ready to use.
type RecoveryCheck struct {
	// samples is ordered by time.
	samples []appliedSample
}

// appliedSample has the applied index of each group's leader at a time.
type appliedSample struct {
	time    time.Time
	indexes map[sharding.GroupID]uint64
}

// CheckStatus takes the latest status. Under load, the first one usually fails.
func (check *RecoveryCheck) CheckStatus(status *pomonav1.GetStatusResponse) error {
	// The previous sample stays, however long a poll takes.
	for len(check.samples) > 1 && time.Since(check.samples[0].time) > maxRecoveredWriteDelay {
		check.samples = check.samples[1:]
	}
	latest := appliedSample{time.Now(), map[sharding.GroupID]uint64{}}
	for _, group := range status.Groups {
		for _, replica := range group.Replicas {
			if replica.NodeId == group.LeaderNodeId && replica.Reachable {
				latest.indexes[sharding.MakeGroupID(group.Kind, group.Index)] = replica.AppliedIndex
			}
		}
	}
	check.samples = append(check.samples, latest)
	if err := CheckRecovered(status); err != nil {
		return err
	}
	for _, group := range status.Groups {
		id := sharding.MakeGroupID(group.Kind, group.Index)
		for _, replica := range group.Replicas {
			if replica.AppliedIndex < check.findEarliestIndex(id) {
				return fmt.Errorf("the replica of %s on node %d is %d entries behind its leader",
					id, replica.NodeId, max(latest.indexes[id], replica.AppliedIndex)-replica.AppliedIndex)
			}
		}
	}
	return nil
}

// findEarliestIndex skips the samples that lack the group's leader.
func (check *RecoveryCheck) findEarliestIndex(id sharding.GroupID) uint64 {
	for _, sample := range check.samples {
		if index, found := sample.indexes[id]; found {
			return index
		}
	}
	return 0
}

// CheckRebalanced returns nil if the placement has at least minVersion, and no
// replica is left to move.
func CheckRebalanced(status *pomonav1.GetStatusResponse, minVersion uint64) error {
	if status.PlacementVersion >= minVersion && !status.Rebalancing {
		return nil
	}
	if addition := status.GroupAddition; len(addition.GetAwaitedNodeIds()) > 0 {
		return fmt.Errorf("the added decision groups wait for the ledger nodes %v: see 'pomona status'", addition.AwaitedNodeIds)
	} else if addition != nil {
		return fmt.Errorf("the addition of decision groups, up to %d, has not finished", addition.DecisionGroupCount)
	}
	var moving []sharding.GroupID
	for _, group := range status.Groups {
		if slices.ContainsFunc(group.Replicas, (*pomonav1.ReplicaStatus).GetLeaving) {
			moving = append(moving, sharding.MakeGroupID(group.Kind, group.Index))
		}
	}
	return fmt.Errorf("placement version %d is rebalancing, and the moving groups are %q", status.PlacementVersion, moving)
}

// CheckGroupsAdded is [CheckRebalanced], and also requires an aggregator in every decision group if any of them has one.
func CheckGroupsAdded(status *pomonav1.GetStatusResponse, minVersion uint64) error {
	if err := CheckRebalanced(status, minVersion); err != nil {
		return err
	}
	hasAggregator := slices.ContainsFunc(status.Groups, func(group *pomonav1.GroupStatus) bool { return len(group.Aggregators) > 0 })
	for _, group := range status.Groups {
		if hasAggregator && group.Kind == pomonav1.GroupKind_GROUP_KIND_DECISION && len(group.Aggregators) == 0 {
			return fmt.Errorf("%s has no aggregator", sharding.MakeGroupID(group.Kind, group.Index))
		}
	}
	return nil
}

// UpdateNodesAndWait changes the nodes, and waits until the replicas have moved.
func UpdateNodesAndWait(ctx context.Context, ledger *Client, request *pomonav1.UpdateNodesRequest) error {
	response, err := ledger.UpdateNodes(ctx, request)
	if err != nil {
		return err
	}
	return waitUntilRebalanced(ctx, ledger, response.PlacementVersion)
}

// AddGroupsAndWait raises the count of decision groups to groupCount, and waits until they are in use.
func AddGroupsAndWait(ctx context.Context, ledger *Client, groupCount int) error {
	response, err := ledger.AddDecisionGroups(ctx, &pomonav1.AddDecisionGroupsRequest{DecisionGroupCount: uint32(groupCount)})
	if err != nil {
		return err
	}
	return waitUntilRebalanced(ctx, ledger, response.PlacementVersion)
}

func waitUntilRebalanced(ctx context.Context, ledger *Client, minVersion uint64) error {
	_, err := WaitForStatus(ctx, ledger, &pomonav1.GetStatusRequest{},
		func(status *pomonav1.GetStatusResponse) error { return CheckRebalanced(status, minVersion) })
	return err
}
