package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// The smallest cluster that a workload is measured on.
const (
	minShardCount         = 4
	minDecisionGroupCount = 2
	minReplicaCount       = 3
	minAggregatorCount    = 2
	// minAggregatorCountWithSites leaves two aggregators after the loss of a site.
	minAggregatorCountWithSites = 3
	minTrusteeCount             = 4
)

// completeTopology fills in the defaults, and refuses a cluster too small for the workload.
func completeTopology(topology localcluster.Topology, definition *workload.Workload) (localcluster.Topology, error) {
	requiredAggregatorCount := minAggregatorCount
	if topology.ZoneCount = definition.Sites.GetCount(); topology.ZoneCount > 0 {
		requiredAggregatorCount = minAggregatorCountWithSites
		topology.AggregatorCount = cmp.Or(topology.AggregatorCount, max(requiredAggregatorCount, topology.ZoneCount))
	}
	for _, field := range []struct {
		name     string
		count    *int
		minCount int
	}{
		{"shard count", &topology.ShardCount, minShardCount},
		{"decision group count", &topology.DecisionGroupCount, minDecisionGroupCount},
		{"replica count", &topology.ReplicaCount, minReplicaCount},
		{"aggregator count", &topology.AggregatorCount, requiredAggregatorCount},
		{"trustee count", &topology.TrusteeCount, minTrusteeCount},
	} {
		if *field.count = cmp.Or(*field.count, field.minCount); *field.count < field.minCount {
			return topology, fmt.Errorf("%s is %d, expected at least %d", field.name, *field.count, field.minCount)
		}
	}
	topology.HospitalCount = max(topology.HospitalCount, definition.HospitalCount)
	topology, err := placeReplicas(topology, definition)
	if err != nil {
		return topology, err
	}
	for index, fault := range definition.Faults {
		nodeCount := topology.LedgerNodeCount + topology.StandbyNodeCount
		if fault.Target.Kind == workload.TargetLedgerNode && fault.Target.Index >= nodeCount {
			return topology, fmt.Errorf("faults[%d] has target %s, but the cluster has %d ledger nodes", index, fault.Target, nodeCount)
		}
		if fault.Target.Kind == workload.TargetTrustee && fault.Target.Index >= topology.TrusteeCount {
			return topology, fmt.Errorf("faults[%d] has target %s, but the cluster has %d trustees",
				index, fault.Target, topology.TrusteeCount)
		}
		if fault.Target.Kind == workload.TargetRelay && topology.RelaysPerHospital == 0 {
			return topology, fmt.Errorf("faults[%d] has target %s, but the cluster has no relays; set --relays", index, fault.Target)
		}
	}
	return topology, nil
}

// placeReplicas sets the ledger's node count, and its placement if a fault targets a whole group.
func placeReplicas(topology localcluster.Topology, definition *workload.Workload) (localcluster.Topology, error) {
	if !slices.ContainsFunc(definition.Faults, func(fault workload.Fault) bool { return fault.Target.IsWholeGroup() }) {
		topology.LedgerNodeCount = cmp.Or(topology.LedgerNodeCount, topology.ReplicaCount)
		return topology, nil
	}

	groups := placeIndependentGroups(1+topology.ShardCount+topology.DecisionGroupCount, topology.ReplicaCount)
	nodeCount := int(slices.Max(slices.Concat(groups...)))
	if topology.LedgerNodeCount != 0 && topology.LedgerNodeCount < nodeCount {
		return topology, fmt.Errorf(
			"ledger node count is %d, expected at least %d, so that the fault of a whole group leaves every other group its quorum",
			topology.LedgerNodeCount, nodeCount,
		)
	}
	topology.LedgerNodeCount = max(topology.LedgerNodeCount, nodeCount)
	topology.Placement = &config.Placement{
		Shards:         groups[:topology.ShardCount],
		DecisionGroups: groups[topology.ShardCount : len(groups)-1],
		Catalog:        groups[len(groups)-1],
	}
	return topology, nil
}

// placeIndependentGroups returns the node IDs of groups of which any two share at most one node.
//
// Each group is a cyclic shift of one set whose pairwise differences are all distinct, so two shifts
// coincide in at most one element. For 7 groups of 3 the set is {0, 1, 3}, and the result is the Fano plane.
func placeIndependentGroups(groupCount, replicaCount int) [][]uint64 {
	var offsets []int
	isDifference := map[int]bool{}
	for candidate := 0; len(offsets) < replicaCount; candidate++ {
		if !slices.ContainsFunc(offsets, func(offset int) bool { return isDifference[candidate-offset] }) {
			for _, offset := range offsets {
				isDifference[candidate-offset] = true
			}
			offsets = append(offsets, candidate)
		}
	}
	nodeCount := max(groupCount, 2*slices.Max(offsets)+1)
	groups := make([][]uint64, groupCount)
	for index := range groups {
		for _, offset := range offsets {
			groups[index] = append(groups[index], uint64(1+(index+offset)%nodeCount))
		}
	}
	return groups
}

type configureFunc = func(*localcluster.Process) localcluster.ProcessOptions

// limitCPUs adds to what configure returns: ledgerCPUs for a ledger node, and
// localcluster.FormatRelayThreadLimit for a relay.
func limitCPUs(topology localcluster.Topology, ledgerCPUs []int, configure configureFunc) configureFunc {
	return func(process *localcluster.Process) localcluster.ProcessOptions {
		options := configure(process)
		if process.Principal.Role == identity.RoleLedger {
			options.CPUs = ledgerCPUs
		}
		if process.Principal.Role == identity.RoleRelay {
			options.Environment = append(options.Environment,
				localcluster.FormatRelayThreadLimit(topology.HospitalCount*topology.RelaysPerHospital))
		}
		return options
	}
}
