// Package health decides from the ledger's GetStatus whether rounds can run. "pomona status", the
// dashboard and, through GetReadiness, "pomona agent check" all use its report, so they agree.
package health

import (
	"fmt"
	"strings"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// Report is the health of a cluster. Its JSON is the output of "pomona status --json".
type Report struct {
	IsReady          bool   `json:"ready"`
	IsRebalancing    bool   `json:"rebalancing"`
	PlacementVersion uint64 `json:"placement_version"`
	// FinalGroupCount is the count of decision groups after an addition that has not finished, or zero.
	FinalGroupCount uint32 `json:"final_decision_group_count,omitempty"`
	// IsRehearsal is set for the rehearsal of a restore, which serves only reads.
	IsRehearsal bool `json:"rehearsal,omitempty"`
	// LedgerID is empty if the node that answered knows none.
	LedgerID       string          `json:"ledger_id,omitempty"`
	Nodes          []Node          `json:"nodes"`
	Groups         []Group         `json:"groups"`
	ClusterVersion uint32          `json:"cluster_version"`
	ServerVersions []ServerVersion `json:"server_versions"`
	Archive        Archive         `json:"archive"`
	History        History         `json:"history"`
	// Aggregators and Trustees are empty unless the status was requested with probe_aggregators.
	Aggregators []Aggregator     `json:"aggregators"`
	Trustees    []TrusteeProcess `json:"trustees"`
	// Problems say why the cluster is not ready.
	Problems []string `json:"problems"`
	// RoundProblems are those of Problems that prevent rounds. Every role may read them, so they contain
	// no address, patient count or error text of another process.
	RoundProblems []string `json:"-"`
	// Warnings name each server that has failed or was not checked, also while rounds can run without it.
	Warnings []string `json:"warnings"`

	isUpgradePending bool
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
	IsExcused    bool   `json:"excused,omitempty"`
	// IsCutOff is set for an unreachable node that runs.
	IsCutOff bool `json:"cut_off,omitempty"`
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
	// CommitDelayMs is the least WriteDelayMs within which a majority of the voters are.
	CommitDelayMs uint64 `json:"commit_delay_ms"`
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
	IsDiverged     bool     `json:"diverged"`
	AwaitedNodeIDs []uint64 `json:"awaited_node_ids,omitempty"`
	// AbsentNodeIDs are the voters that the replica counts in no quorum.
	AbsentNodeIDs []uint64 `json:"absent_node_ids,omitempty"`
	IsLeaving     bool     `json:"leaving"`
	AppliedIndex  uint64   `json:"applied_index"`
	// WriteDelayMs is how long the replica's disk or its leader has waited for it to store an entry.
	WriteDelayMs uint64 `json:"write_delay_ms"`
	// Lag is the number of log entries behind the group's newest replica, or nil if unreachable.
	Lag *uint64 `json:"lag"`
}

// NewReport derives each replica's lag, each node's load and the cluster's problems from status.
func NewReport(status *pomonav1.GetStatusResponse) *Report {
	report := NewReportWithoutTrustees(status)
	report.addTrustees(status.GetAggregators())
	report.addTrusteeZones(status.GetAggregators())
	return report
}

// NewReportWithoutTrustees is NewReport for the operator's own servers.
func NewReportWithoutTrustees(status *pomonav1.GetStatusResponse) *Report {
	report := &Report{
		IsReady:       status.GetReady(),
		IsRebalancing: status.GetRebalancing(), PlacementVersion: status.GetPlacementVersion(),
		Nodes: []Node{}, Groups: []Group{}, Aggregators: []Aggregator{}, Trustees: []TrusteeProcess{},
		Problems: []string{}, Warnings: []string{},
	}
	report.addVersions(status)
	report.addLedgerIdentity(status.GetLedger())
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	for _, groupStatus := range status.GetGroups() {
		group := newGroup(groupStatus)
		report.Groups = append(report.Groups, group)
		leaderCounts[group.LeaderNodeID]++
		for _, replica := range group.Replicas {
			if replica.IsDiverged {
				report.addProblem("the replica of %s on node %d has diverged and stopped: "+
					"restart the node with an empty data directory, or replace it", group.Name, replica.NodeID)
			}
			replicaCounts[replica.NodeID]++
		}
		if group.LeaderNodeID == 0 {
			report.addRoundProblem("%s has no leader", group.Name)
		} else if IsStalled(group.CommitDelayMs) {
			report.addRoundProblem("%s cannot commit: it waits for the ledger nodes %s to store its entries",
				group.Name, formatNodeIDs(group.listNodes(func(replica Replica) bool { return IsStalled(replica.WriteDelayMs) })))
		} else if group.Kind == KindDecision && len(group.Aggregators) == 0 && !status.GetLedger().GetIsRehearsal() {
			report.addRoundProblem("%s has no aggregator", group.Name)
		}
		if shards := groupStatus.GetBlockedShards(); len(shards) > 0 {
			report.addProblem("shards %v settle no decision of %s, so ended reservations still hold allowance: "+
				"read the log of that group's leader", shards, group.Name)
		}
	}
	for _, node := range status.GetNodes() {
		report.Nodes = append(
			report.Nodes,
			Node{
				node.GetId(),
				node.GetAddress(),
				node.GetZone(),
				node.GetReachable(),
				FormatEnum(node.GetState(), "NODE_STATE_"),
				replicaCounts[node.GetId()],
				leaderCounts[node.GetId()],
				node.GetExcused(),
				node.GetCutOff(),
			},
		)
		report.addShedWork(fmt.Sprintf("Ledger node %d", node.GetId()), node.GetShedWork())
	}
	report.addOutages()
	report.addStalledNodes()
	if err := report.CheckUpgrade(); err != nil {
		report.addWarning("Upgrade no aggregator yet: %v.", err)
	}
	report.addGroupAddition(status.GetGroupAddition())
	report.addArchive(status)
	report.addUnrestatedPatients(status.GetGroups())
	report.addLedgerZones()
	report.addAggregators(status)
	return report
}

// addProblem marks the cluster as not ready.
func (report *Report) addProblem(format string, arguments ...any) {
	report.IsReady = false
	report.Problems = append(report.Problems, fmt.Sprintf(format, arguments...))
}

// addRoundProblem is addProblem for a cause that prevents rounds.
func (report *Report) addRoundProblem(format string, arguments ...any) {
	report.addProblem(format, arguments...)
	report.RoundProblems = append(report.RoundProblems, fmt.Sprintf(format, arguments...))
}

func (report *Report) addWarning(format string, arguments ...any) {
	report.Warnings = append(report.Warnings, fmt.Sprintf(format, arguments...))
}

func newGroup(status *pomonav1.GroupStatus) Group {
	group := Group{
		Name:                   sharding.MakeGroupID(status.GetKind(), status.GetIndex()).String(),
		Kind:                   FormatEnum(status.GetKind(), "GROUP_KIND_"),
		Index:                  status.GetIndex(),
		LeaderNodeID:           status.GetLeaderNodeId(),
		Replicas:               []Replica{},
		PatientCount:           status.GetPatientCount(),
		ReservationCount:       status.GetReservationCount(),
		OldestReservationAgeMs: status.GetOldestReservationAgeMs(),
		UnsettledDecisionCount: status.GetUnsettledDecisionCount(),
		Aggregators:            status.GetAggregators(),
		CommitDelayMs:          status.GetCommitDelayMs(),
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
		group.Replicas = append(group.Replicas, Replica{
			NodeID: replica.GetNodeId(), IsReachable: replica.GetReachable(), IsLearner: replica.GetLearner(),
			IsRecovering: replica.GetRecovering(), IsDiverged: replica.GetDiverged(), IsLeaving: replica.GetLeaving(),
			AwaitedNodeIDs: replica.GetAwaitedNodeIds(), AbsentNodeIDs: replica.GetAbsentNodeIds(),
			AppliedIndex: replica.GetAppliedIndex(), WriteDelayMs: replica.GetWriteDelayMs(), Lag: lag,
		})
	}
	return group
}

// FormatEnum returns "model_released" for the name OUTCOME_STATE_MODEL_RELEASED with its type's prefix.
func FormatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
