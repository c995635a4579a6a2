// Package placementcache keeps the newest placement that a ledger node has seen,
// in memory and in a file, so that the node starts and routes without the catalog.
//
// Every version was committed by the catalog, or is the first, so the higher of
// two is the newer. A stale copy costs only time: Raft, not the placement,
// decides who votes.
package placementcache

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/cachefile"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/clusterversion"
)

const formatVersion = 1

// Cache is safe for concurrent use. What it returns must not be modified.
type Cache struct {
	writer *cachefile.Writer
	layout sharding.Layout
	// configuredNodes are in order of ID.
	configuredNodes []*pomonav1.LedgerNode

	// mutex serializes the writers of the file and of current.
	mutex   sync.Mutex
	current atomic.Pointer[snapshot]
}

type snapshot struct {
	placement *statev1.Placement
	// nodes are the placement's, at their configured addresses where they have one that they have not left.
	nodes []*pomonav1.LedgerNode
	// replaced is closed when current changes.
	replaced chan struct{}
}

// Open reads the file at path. Without a valid one, the placement has version 0,
// configuredNodes and no groups. configuredNodes must be in order of ID.
func Open(path string, layout sharding.Layout, configuredNodes []*pomonav1.LedgerNode, logger *slog.Logger) *Cache {
	cache := &Cache{writer: cachefile.NewWriter(path, logger), layout: layout, configuredNodes: configuredNodes}
	var record statev1.PlacementCacheRecord
	err := cachefile.Read(path, formatVersion, &record)
	if err == nil {
		err = cache.checkLayout(record.Placement)
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("ignoring the placement cache, which a peer will replace", "path", path, "error", err)
		}
		record.Placement = &statev1.Placement{Nodes: configuredNodes}
	}
	cache.current.Store(cache.newSnapshot(record.Placement))
	return cache
}

func (cache *Cache) checkLayout(candidate *statev1.Placement) error {
	if placement.CountDecisionGroups(candidate)%max(cache.layout.DecisionGroupCount, 1) != 0 || !slices.EqualFunc(
		candidate.GetGroups(), cache.getListedLayout(candidate).ListGroups(),
		func(group *statev1.GroupPlacement, id sharding.GroupID) bool { return group.GroupId == uint32(id) },
	) {
		return fmt.Errorf("the %d groups of placement version %d do not match ledger.shard_count %d and ledger.decision_group_count %d",
			len(candidate.GetGroups()), candidate.GetVersion(), cache.layout.ShardCount, cache.layout.DecisionGroupCount)
	}
	return nil
}

func (cache *Cache) getListedLayout(current *statev1.Placement) sharding.Layout {
	return cache.layout.AddGroups(max(0, placement.CountDecisionGroups(current)-cache.layout.DecisionGroupCount))
}

// GetListedLayout includes the decision groups that are still being created.
func (cache *Cache) GetListedLayout() sharding.Layout {
	return cache.getListedLayout(cache.GetPlacement())
}

// GetLayout has the groups that can own a name. It can lack the latest added ones, whose count is in every result of
// decision group 0 before they own any.
func (cache *Cache) GetLayout() sharding.Layout {
	return cache.layout.AddGroups(int(cache.GetPlacement().Archive.GetAddedGroupCount()))
}

func (cache *Cache) newSnapshot(next *statev1.Placement) *snapshot {
	result := &snapshot{placement: next, replaced: make(chan struct{})}
	for _, node := range next.Nodes {
		if configured := placement.FindNode(cache.configuredNodes, node.Id); configured != nil &&
			!placement.IsFormerAddress(next, node.Id, configured.Address) {
			node = &pomonav1.LedgerNode{Id: node.Id, Address: configured.Address, Zone: node.Zone, State: node.State}
		}
		result.nodes = append(result.nodes, node)
	}
	return result
}

// GetPlacement returns the newest version.
func (cache *Cache) GetPlacement() *statev1.Placement { return cache.current.Load().placement }

// GetClusterVersion returns the newest placement's cluster version. The catalog's is no lower.
func (cache *Cache) GetClusterVersion() uint32 {
	return clusterversion.Normalize(cache.GetPlacement().ClusterVersion)
}

// WatchPlacement also returns a channel that is closed at the next version.
func (cache *Cache) WatchPlacement() (*statev1.Placement, <-chan struct{}) {
	current := cache.current.Load()
	return current.placement, current.replaced
}

// FindNode returns a node with the address at which to dial it.
func (cache *Cache) FindNode(nodeID uint64) (*pomonav1.LedgerNode, bool) {
	node := placement.FindNode(cache.current.Load().nodes, nodeID)
	if node == nil {
		node = placement.FindNode(cache.configuredNodes, nodeID)
	}
	return node, node != nil
}

// ListNodes returns the placement's nodes that are not removed, as FindNode does.
func (cache *Cache) ListNodes() []*pomonav1.LedgerNode {
	return slices.DeleteFunc(slices.Clone(cache.current.Load().nodes),
		func(node *pomonav1.LedgerNode) bool { return node.State == placement.Removed })
}

// ListNewestAddresses returns the addresses of up to count active nodes, those with the highest IDs.
func (cache *Cache) ListNewestAddresses(count int) (addresses []string) {
	for _, node := range slices.Backward(cache.current.Load().nodes) {
		if len(addresses) == count {
			break
		} else if node.State == placement.Active {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

// ListConfiguredNodes returns the nodes of the configuration file.
func (cache *Cache) ListConfiguredNodes() []*pomonav1.LedgerNode { return cache.configuredNodes }

// MergePlacement adopts candidate if it is newer and of the same ledger, and starts to write
// the file. candidate may be nil.
func (cache *Cache) MergePlacement(candidate *statev1.Placement) error {
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	previous := cache.current.Load()
	if isAdopted, err := isNewer(candidate, previous.placement); !isAdopted {
		return err
	}
	if err := cache.checkLayout(candidate); err != nil {
		return err
	}
	cache.writer.SaveRecord(&statev1.PlacementCacheRecord{FormatVersion: formatVersion, Placement: candidate})
	cache.current.Store(cache.newSnapshot(candidate))
	close(previous.replaced)
	return nil
}

// Flush waits until the file has the merged placement.
func (cache *Cache) Flush() error { return cache.writer.Flush() }
