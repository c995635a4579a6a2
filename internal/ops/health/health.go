// Package health turns the ledger's GetStatus into the report that "pomona status" prints and the
// dashboard shows.
package health

import (
	"fmt"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// Report is the health of a cluster. Its JSON is the output of "pomona status --json".
type Report struct {
	IsReady          bool    `json:"ready"`
	IsRebalancing    bool    `json:"rebalancing"`
	PlacementVersion uint64  `json:"placement_version"`
	Nodes            []Node  `json:"nodes"`
	Groups           []Group `json:"groups"`
	// Problems says why the cluster is not ready.
	Problems []string `json:"problems"`
}

// Node is one ledger node.
type Node struct {
	ID           uint64 `json:"id"`
	Address      string `json:"address"`
	Zone         string `json:"zone,omitempty"`
	IsReachable  bool   `json:"reachable"`
	State        string `json:"state"`
	ReplicaCount int    `json:"replica_count"`
	LeaderCount  int    `json:"leader_count"`
}

// Group is one Raft group.
type Group struct {
	Name                   string    `json:"name"`
	Kind                   string    `json:"kind"`
	Index                  uint32    `json:"index"`
	LeaderNodeID           uint64    `json:"leader_node_id"`
	Replicas               []Replica `json:"replicas"`
	PatientCount           uint64    `json:"patient_count"`
	ReservationCount       uint64    `json:"reservation_count"`
	OldestReservationAgeMs uint64    `json:"oldest_reservation_age_ms"`
	UnsettledDecisionCount uint64    `json:"unsettled_decision_count"`
	Aggregators            []string  `json:"aggregators,omitempty"`
}

// Two of the values of Group.Kind. The third is "catalog".
const (
	KindBudgetShard = "budget_shard"
	KindDecision    = "decision"
)

// Replica is one node's copy of a group.
type Replica struct {
	NodeID         uint64   `json:"node_id"`
	IsReachable    bool     `json:"reachable"`
	IsLearner      bool     `json:"learner"`
	IsRecovering   bool     `json:"recovering"`
	AwaitedNodeIDs []uint64 `json:"awaited_node_ids,omitempty"`
	IsLeaving      bool     `json:"leaving"`
	AppliedIndex   uint64   `json:"applied_index"`
	// Lag is the number of log entries behind the group's newest replica, or nil if unreachable.
	Lag *uint64 `json:"lag"`
}

// NewReport derives each replica's lag, each node's load and the cluster's problems from status.
func NewReport(status *pomonav1.GetStatusResponse) *Report {
	report := &Report{status.GetReady(), status.GetRebalancing(), status.GetPlacementVersion(), []Node{}, []Group{}, []string{}}
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for _, groupStatus := range status.GetGroups() {
		group := newGroup(groupStatus)
		report.Groups = append(report.Groups, group)
		leaderCounts[group.LeaderNodeID]++
		for _, replica := range group.Replicas {
			if !replica.IsLeaving {
				replicaCounts[replica.NodeID]++
			}
		}
		if group.LeaderNodeID == 0 {
			report.Problems = append(report.Problems, group.Name+" has no leader")
		} else if group.Kind == KindDecision && len(group.Aggregators) == 0 {
			report.Problems = append(report.Problems, group.Name+" has no aggregator")
		}
	}
	for _, node := range status.GetNodes() {
		report.Nodes = append(report.Nodes, Node{node.GetId(), node.GetAddress(), node.GetZone(), node.GetReachable(), FormatEnum(node.GetState(), "NODE_STATE_"), replicaCounts[node.GetId()], leaderCounts[node.GetId()]})
	}
	return report
}

func newGroup(status *pomonav1.GroupStatus) Group {
	group := Group{
		Name: sharding.MakeGroupID(status.GetKind(), status.GetIndex()).String(), Kind: FormatEnum(status.GetKind(), "GROUP_KIND_"), Index: status.GetIndex(),
		LeaderNodeID: status.GetLeaderNodeId(), Replicas: []Replica{}, PatientCount: status.GetPatientCount(), ReservationCount: status.GetReservationCount(),
		OldestReservationAgeMs: status.GetOldestReservationAgeMs(), UnsettledDecisionCount: status.GetUnsettledDecisionCount(), Aggregators: status.GetAggregators(),
	}
	var newestIndex uint64
	for _, replica := range status.GetReplicas() {
		newestIndex = max(newestIndex, replica.GetAppliedIndex())
	}
	for _, replica := range status.GetReplicas() {
		var lag *uint64
		if replica.GetReachable() {
			lag = new(newestIndex - replica.GetAppliedIndex())
		}
		group.Replicas = append(group.Replicas, Replica{replica.GetNodeId(), replica.GetReachable(), replica.GetLearner(), replica.GetRecovering(), replica.GetAwaitedNodeIds(), replica.GetLeaving(), replica.GetAppliedIndex(), lag})
	}
	return group
}

// FormatEnum returns "model_released" for the name OUTCOME_STATE_MODEL_RELEASED with its type's prefix.
func FormatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
