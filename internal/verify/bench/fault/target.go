package fault

import (
	"context"
	"fmt"
	"slices"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// lookupTimeout allows for an election or a takeover that an earlier fault has caused.
const lookupTimeout = 15 * time.Second

var lookupRetryPolicy = transport.RetryPolicy{MaxDelay: 100 * time.Millisecond, IsRetryable: func(error) bool { return true }}

// target is what a fault acts on.
type target struct {
	nodes []*node
	// simulatedEndpoints are the proxy's names for what has no process: a hospital's clients, and archive locations.
	simulatedEndpoints []string
	// linkedEndpoints is set for a link. They are its second site's, and the other fields are its first site's.
	linkedEndpoints []string
}

func (target target) listEndpoints() []string {
	return append(listEndpoints(target.nodes), target.simulatedEndpoints...)
}

// getOutgoingMatcher returns a proxy.Rule's Matches for the traffic that leaves the target, on its link if it is one.
func (target target) getOutgoingMatcher() func(sender, receiver string) bool {
	endpoints := target.listEndpoints()
	return func(sender, receiver string) bool {
		return slices.Contains(endpoints, sender) && !slices.Contains(endpoints, receiver) &&
			(target.linkedEndpoints == nil || slices.Contains(target.linkedEndpoints, receiver))
	}
}

// isLedgerTarget reports whether the target's processes include a ledger node.
func isLedgerTarget(target workload.Target) bool {
	return target.IsBudgetShard() || slices.Contains([]workload.TargetKind{
		workload.TargetDecisionLeader, workload.TargetDecisionGroup, workload.TargetLedgerNode, workload.TargetSite,
	}, target.Kind)
}

func listEndpoints(nodes []*node) (endpoints []string) {
	for _, node := range nodes {
		endpoints = append(endpoints, node.endpoint)
	}
	return endpoints
}

func (injector *Injector) filterNodes(isIncluded func(*node) bool) []*node {
	injector.mutex.Lock()
	defer injector.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(injector.nodes), func(node *node) bool { return !isIncluded(node) })
}

func (injector *Injector) listNodes(processes ...*localcluster.Process) []*node {
	return injector.filterNodes(func(node *node) bool { return slices.Contains(processes, node.Process) })
}

// findTarget returns what name means at this moment.
func (injector *Injector) findTarget(name workload.Target) (target, error) {
	ctx, cancel := context.WithTimeout(injector.ctx, lookupTimeout)
	defer cancel()
	var nodes []*node
	var err error
	switch name.Kind {
	case workload.TargetHospital, workload.TargetRelay:
		hospital := identity.FormatHospitalName(name.Index)
		nodes = injector.filterNodes(func(node *node) bool {
			return node.Principal.Role == identity.RoleRelay && node.Principal.Hospital == hospital
		})
		if name.Kind == workload.TargetHospital {
			return target{nodes: nodes, simulatedEndpoints: []string{hospital}}, nil
		}
	case workload.TargetSite:
		return injector.findSite(name.Index), nil
	case workload.TargetLink:
		link := injector.findSite(name.Index)
		link.linkedEndpoints = append([]string{}, injector.findSite(name.OtherIndex).listEndpoints()...)
		return link, nil
	case workload.TargetTrustee:
		nodes = injector.listNodes(injector.environment.Cluster.Trustees[name.Index])
	case workload.TargetAggregator:
		nodes = make([]*node, 1)
		nodes[0], err = injector.findAggregator(ctx, name.Index)
	case workload.TargetLedgerShard, workload.TargetDecisionGroup, workload.TargetLedgerNode:
		nodes = injector.listReplicas(name)
	default:
		nodes = make([]*node, 1)
		nodes[0], err = injector.findReplica(ctx, name)
	}
	if err != nil {
		return target{}, fmt.Errorf("find %s: %w", name, err)
	}
	return target{nodes: nodes}, nil
}

func (injector *Injector) findAggregator(ctx context.Context, modelIndex int) (*node, error) {
	study := injector.environment.GetStudyName(modelIndex)
	return transport.RetryValue(ctx, lookupRetryPolicy, func(ctx context.Context) (*node, error) {
		response, err := injector.ledger.GetStudy(ctx, &pomonav1.GetStudyRequest{Study: study})
		if err != nil {
			return nil, err
		}
		address := response.GetStudy().GetAggregatorAddress()
		if nodes := injector.filterNodes(func(node *node) bool { return node.Address == address }); len(nodes) == 1 {
			return nodes[0], nil
		}
		return nil, fmt.Errorf("study %s has aggregator address %q, expected one of the cluster's", study, address)
	})
}

// findGroup returns the Raft group of a ledger target.
func (injector *Injector) findGroup(name workload.Target) (kind pomonav1.GroupKind, index int, nodeIDs []uint64) {
	topology := injector.environment.Cluster.Topology
	if name.IsBudgetShard() {
		index = injector.environment.FindShard(name.Index)
		return pomonav1.GroupKind_GROUP_KIND_BUDGET_SHARD, index, topology.Placement.Shards[index]
	}
	index = int(studyspec.GetDecisionGroup(injector.environment.GetStudyName(name.Index), topology.DecisionGroupCount))
	return pomonav1.GroupKind_GROUP_KIND_DECISION, index, topology.Placement.DecisionGroups[index]
}

func (injector *Injector) getLedgerNode(nodeID uint64) *node {
	return injector.listNodes(injector.environment.Cluster.LedgerNodes[nodeID-1])[0]
}

// listReplicas returns every ledger node that a ledger target can mean.
func (injector *Injector) listReplicas(name workload.Target) (nodes []*node) {
	if name.Kind == workload.TargetLedgerNode {
		return injector.listNodes(injector.environment.Cluster.LedgerNodes[name.Index])
	}
	if name.Kind == workload.TargetSite {
		return slices.DeleteFunc(injector.findSite(name.Index).nodes, func(node *node) bool { return node.Principal.Role != identity.RoleLedger })
	}
	_, _, nodeIDs := injector.findGroup(name)
	for _, nodeID := range nodeIDs {
		nodes = append(nodes, injector.getLedgerNode(nodeID))
	}
	return nodes
}

// findReplica returns the group's leader, or for ledger_follower its first reachable follower.
func (injector *Injector) findReplica(ctx context.Context, name workload.Target) (*node, error) {
	kind, index, _ := injector.findGroup(name)
	return transport.RetryValue(ctx, lookupRetryPolicy, func(ctx context.Context) (*node, error) {
		status, err := injector.ledger.GetStatus(ctx, &pomonav1.GetStatusRequest{})
		if err != nil {
			return nil, err
		}
		for _, group := range status.GetGroups() {
			if group.GetKind() != kind || int(group.GetIndex()) != index || group.GetLeaderNodeId() == 0 {
				continue
			}
			for _, replica := range group.GetReplicas() {
				isLeader := replica.GetNodeId() == group.GetLeaderNodeId()
				if replica.GetReachable() && isLeader == (name.Kind != workload.TargetLedgerFollower) {
					return injector.getLedgerNode(replica.GetNodeId()), nil
				}
			}
		}
		return nil, fmt.Errorf("group %d of kind %s has no such replica", index, kind)
	})
}
