package config

import (
	"cmp"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
)

// Limits of a deployment. A patient index has 8 bits for the shard.
const (
	MaxShardCount         = 256
	MaxDecisionGroupCount = 1024
)

// maxTextBytes bounds an address, and the name of a zone.
const maxTextBytes = 255

const (
	defaultReplaceAfterS = 300
	maxReplaceAfterS     = 10 * 365 * 24 * 3600
)

// Ledger holds a ledger node's settings. When a cluster is initialized, everything but NodeID must
// be the same on all of its nodes.
type Ledger struct {
	// NodeID is positive, and equals the name in the node's certificate.
	NodeID             uint64 `toml:"node_id"`
	ShardCount         int    `toml:"shard_count"`
	DecisionGroupCount int    `toml:"decision_group_count"`
	// ReplicaCount is the size of each group that Placement does not list.
	ReplicaCount int `toml:"replica_count"`
	// Nodes are the known ledger nodes, this one included. An address may change between starts.
	Nodes []LedgerNode `toml:"nodes"`
	// Placement is optional; use GetInitialPlacement.
	Placement *Placement `toml:"placement,omitempty"`
	// Archive is required to run the node.
	Archive *Archive `toml:"archive,omitempty"`
	// RestoreID names the restore that created the cluster, if any. Only nodes with the same value communicate.
	RestoreID string `toml:"restore_id,omitempty"`
	// ReplaceAfterS is optional; use GetReplacementDelay.
	ReplaceAfterS int `toml:"replace_after_s,omitempty"`
	// SameBootDirectory, an absolute path on tmpfs, lets a node whose process has crashed resume with any majority, such as
	// after a crash of all nodes of which one never returns. It is off by default, because it loses commands if the node's
	// memory is reverted with its disk. Turn it on where that cannot happen. See journal/absent-voters.md.
	SameBootDirectory string `toml:"same_boot_directory,omitempty"`
}

// GetReplacementDelay returns how long a node must be unreachable before its replicas move to others.
func (ledger *Ledger) GetReplacementDelay() time.Duration {
	return time.Duration(cmp.Or(ledger.ReplaceAfterS, defaultReplaceAfterS)) * time.Second
}

// LedgerNode is one ledger node as its peers see it.
type LedgerNode struct {
	ID      uint64 `toml:"id"`
	Address string `toml:"address"`
	// Zone is a failure domain. It may be empty.
	Zone string `toml:"zone,omitempty"`
	// IsStandby marks a node that is not one of the cluster's first. It gets replicas only after
	// "pomona node add", or when it replaces a dead node.
	IsStandby bool `toml:"standby,omitempty"`
}

// Validate checks the fields. Its errors call the node key.
func (node LedgerNode) Validate(key string) error {
	switch {
	case node.ID == 0:
		return fmt.Errorf("%s.id is 0, expected at least 1", key)
	case node.ID > math.MaxInt64:
		return fmt.Errorf("%s.id is %d, expected at most %d", key, node.ID, math.MaxInt64)
	case len(node.Address) > maxTextBytes || len(node.Zone) > maxTextBytes:
		return fmt.Errorf("%s.address has %d bytes and its zone %d, expected at most %d each",
			key, len(node.Address), len(node.Zone), maxTextBytes)
	}
	return validateDialAddress(key+".address", node.Address)
}

// Placement lists the node IDs of each Raft group's initial replicas. An empty field takes the default.
type Placement struct {
	Catalog        []uint64   `toml:"catalog,omitempty"`
	Shards         [][]uint64 `toml:"shards,omitempty"`
	DecisionGroups [][]uint64 `toml:"decision_groups,omitempty"`
}

// FindNode returns the entry of Nodes with this ID.
func (ledger *Ledger) FindNode(nodeID uint64) (LedgerNode, bool) {
	index := slices.IndexFunc(ledger.Nodes, func(node LedgerNode) bool { return node.ID == nodeID })
	if index < 0 {
		return LedgerNode{}, false
	}
	return ledger.Nodes[index], true
}

// ListInitialNodes returns a copy of Nodes without the standby nodes.
func (ledger *Ledger) ListInitialNodes() []LedgerNode {
	return slices.DeleteFunc(slices.Clone(ledger.Nodes), func(node LedgerNode) bool { return node.IsStandby })
}

// GetInitialPlacement returns the replicas of every group: the explicit ones, and otherwise a
// default that does not depend on the order of Nodes. The default spreads each group over the
// zones, then balances replica counts, then keeps it within one replica set. It also balances each group's first node, so that node is
// suitable as the preferred leader. ledger must be valid, with at least ReplicaCount initial nodes.
func (ledger *Ledger) GetInitialPlacement() Placement {
	var initial Placement
	if ledger.Placement != nil {
		initial = *ledger.Placement
	}
	replicaCounts, leaderCounts := map[uint64]int{}, map[uint64]int{}
	placeGroups := func(groupCount int) [][]uint64 {
		groups := make([][]uint64, groupCount)
		for index := range groups {
			groups[index] = ledger.placeGroup(replicaCounts, leaderCounts)
		}
		return groups
	}
	if len(initial.Shards) == 0 {
		initial.Shards = placeGroups(ledger.ShardCount)
	}
	if len(initial.DecisionGroups) == 0 {
		initial.DecisionGroups = placeGroups(ledger.DecisionGroupCount)
	}
	if len(initial.Catalog) == 0 {
		initial.Catalog = ledger.placeGroup(replicaCounts, leaderCounts)
	}
	// Fewer nodes are one replica set.
	if ledger.Placement == nil && len(ledger.ListInitialNodes()) >= 2*ledger.ReplicaCount {
		placement.ArrangeInSets(ledger.DescribePlacement(initial))
	}
	return initial
}

// DescribePlacement returns the nodes and the groups of a ledger that starts with the replicas of initial. The voters alias those of initial.
func (ledger *Ledger) DescribePlacement(initial Placement) *statev1.Placement {
	described := &statev1.Placement{Nodes: ConvertNodes(ledger.ListInitialNodes())}
	voters := slices.Concat([][]uint64{initial.Catalog}, initial.Shards, initial.DecisionGroups)
	for index, id := range ledger.GetLayout().ListGroups() {
		described.Groups = append(described.Groups, &statev1.GroupPlacement{GroupId: uint32(id), Voters: voters[index]})
	}
	return described
}

// GetLayout returns the counts with which the ledger was initialized.
func (ledger *Ledger) GetLayout() sharding.Layout {
	return sharding.Layout{ShardCount: ledger.ShardCount, DecisionGroupCount: ledger.DecisionGroupCount}
}

// ConvertNodes returns nodes as active ones, in order of ID.
func ConvertNodes(nodes []LedgerNode) (converted []*pomonav1.LedgerNode) {
	for _, node := range nodes {
		converted = append(converted, &pomonav1.LedgerNode{Id: node.ID, Address: node.Address, Zone: node.Zone, State: placement.Active})
	}
	slices.SortFunc(converted, func(a, b *pomonav1.LedgerNode) int { return cmp.Compare(a.Id, b.Id) })
	return converted
}

// placeGroup chooses one group's replicas, and adds them to both counts.
func (ledger *Ledger) placeGroup(replicaCounts, leaderCounts map[uint64]int) []uint64 {
	candidates := ledger.ListInitialNodes()
	zoneCounts := map[string]int{}
	var nodeIDs []uint64
	for range ledger.ReplicaCount {
		chosen := slices.MinFunc(candidates, func(a, b LedgerNode) int {
			return cmp.Or(cmp.Compare(zoneCounts[a.Zone], zoneCounts[b.Zone]), cmp.Compare(replicaCounts[a.ID], replicaCounts[b.ID]),
				cmp.Compare(a.ID, b.ID))
		})
		candidates = slices.DeleteFunc(candidates, func(node LedgerNode) bool { return node == chosen })
		zoneCounts[chosen.Zone]++
		replicaCounts[chosen.ID]++
		nodeIDs = append(nodeIDs, chosen.ID)
	}
	slices.SortStableFunc(nodeIDs, func(a, b uint64) int { return cmp.Compare(leaderCounts[a], leaderCounts[b]) })
	leaderCounts[nodeIDs[0]]++
	return nodeIDs
}

// Validate checks the counts, the nodes and the placement.
func (ledger *Ledger) Validate() error {
	if ledger.RestoreID != "" {
		if err := identity.ValidateName("ledger.restore_id", ledger.RestoreID); err != nil {
			return err
		}
	}
	for index, node := range ledger.Nodes {
		if err := node.Validate(fmt.Sprintf("ledger.nodes[%d]", index)); err != nil {
			return err
		}
		for otherIndex, other := range ledger.Nodes[:index] {
			if other.ID == node.ID || other.Address == node.Address {
				return fmt.Errorf("ledger.nodes[%d] (id %d, address %q) repeats the id or address of ledger.nodes[%d]",
					index, node.ID, node.Address, otherIndex)
			}
		}
	}
	if _, found := ledger.FindNode(ledger.NodeID); !found {
		return fmt.Errorf("ledger.node_id %d is not in ledger.nodes", ledger.NodeID)
	}
	if err := cmp.Or(
		validateCount("ledger.shard_count", ledger.ShardCount, MaxShardCount),
		validateCount("ledger.decision_group_count", ledger.DecisionGroupCount, MaxDecisionGroupCount),
		validateCount("ledger.replace_after_s", cmp.Or(ledger.ReplaceAfterS, defaultReplaceAfterS), maxReplaceAfterS),
		validateCount("ledger.replica_count", ledger.ReplicaCount, len(ledger.Nodes)),
	); err != nil || ledger.Placement == nil {
		return err
	}
	return cmp.Or(
		ledger.validateReplicas("ledger.placement.catalog", ledger.Placement.Catalog),
		ledger.validateGroups("ledger.placement.shards", ledger.Placement.Shards, ledger.ShardCount),
		ledger.validateGroups("ledger.placement.decision_groups", ledger.Placement.DecisionGroups, ledger.DecisionGroupCount),
	)
}

func validateCount(key string, count, maxCount int) error {
	if count < 1 || count > maxCount {
		return fmt.Errorf("%s is %d, expected 1 to %d", key, count, maxCount)
	}
	return nil
}

func (ledger *Ledger) validateGroups(key string, groups [][]uint64, expectedCount int) error {
	if len(groups) != 0 && len(groups) != expectedCount {
		return fmt.Errorf("%s has %d groups, expected %d", key, len(groups), expectedCount)
	}
	for index, nodeIDs := range groups {
		if len(nodeIDs) == 0 {
			return fmt.Errorf("%s[%d] is empty, expected node IDs", key, index)
		}
		if err := ledger.validateReplicas(fmt.Sprintf("%s[%d]", key, index), nodeIDs); err != nil {
			return err
		}
	}
	return nil
}

func (ledger *Ledger) validateReplicas(key string, nodeIDs []uint64) error {
	for index, nodeID := range nodeIDs {
		if node, found := ledger.FindNode(nodeID); !found || node.IsStandby {
			return fmt.Errorf("%s has node %d, which is not in ledger.nodes or is a standby", key, nodeID)
		}
		if slices.Contains(nodeIDs[:index], nodeID) {
			return fmt.Errorf("%s has node %d twice", key, nodeID)
		}
	}
	return nil
}

// ReadRestoreID returns ledger.restore_id of the configuration at path. It is empty if the file is absent or malformed,
// and a restored node then refuses its data directory.
func ReadRestoreID(path string) string {
	var file File
	encoded, err := os.ReadFile(path)
	if err != nil || DecodeTOML(encoded, &file) != nil || file.Ledger == nil {
		return ""
	}
	return file.Ledger.RestoreID
}
