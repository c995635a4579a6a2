package ledger

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/placement"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/replication"
)

// This file has what package backup needs of a node's data directory.

// RestoredState is what a restored node starts with.
type RestoredState struct {
	RestoreID string
	// LedgerID and RequiresNaming are as in the lost ledger's placement. A zero LedgerID selects the one that the
	// manifest names, or else a new one.
	LedgerID       uint64
	RequiresNaming bool
	// MaxUnarchivedBillionths is the lost ledger's setting, or nil if it had none.
	MaxUnarchivedBillionths *uint64
	// AddedGroupCount is how many decision groups the lost ledger had beside those of the configuration.
	AddedGroupCount int
	ImportGroup     ImportGroupFunc
}

// ImportGroupFunc passes a group's initial key space to writePairs. It is called concurrently for several groups.
type ImportGroupFunc func(id sharding.GroupID, writePairs func([]replication.Pair) error) error

func (importGroup ImportGroupFunc) bindGroups(votersByGroup map[uint32][]uint64) replication.ImportFunc {
	return func(writePairs func(uint32, []replication.Pair) error) error {
		var imports errgroup.Group
		imports.SetLimit(runtime.GOMAXPROCS(0))
		for id := range votersByGroup {
			imports.Go(func() error {
				return importGroup(sharding.GroupID(id), func(pairs []replication.Pair) error { return writePairs(id, pairs) })
			})
		}
		return imports.Wait()
	}
}

// GetKnownLayout returns the layout in the placement that the configured node has cached, which may be stale. The node may be running.
func GetKnownLayout(configuration *config.Config) sharding.Layout {
	return openPlacementCache(configuration, slog.Default()).GetLayout()
}

// ListKnownNodes returns the nodes that are not removed, from the placement that the configured node has cached, or
// from its configuration if it has cached none. The node may be running.
func ListKnownNodes(configuration *config.Config) (nodes []*pomonav1.LedgerNode) {
	placements := openPlacementCache(configuration, slog.Default())
	for _, listed := range placements.GetPlacement().Nodes {
		if node, found := placements.FindNode(listed.Id); found && node.State != placement.Removed {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ReadKnownPlacement returns the placement that the configured node has cached, and the restore that its data directory
// belongs to. The placement has no ledger ID if the directory is absent or unused. The node may be running.
func ReadKnownPlacement(configuration *config.Config) (cached *statev1.Placement, restoreID string) {
	stored, _ := os.ReadFile(filepath.Join(configuration.Server.DataDirectory, restoreIDFileName))
	return openPlacementCache(configuration, slog.Default()).GetPlacement(), cmp.Or(string(stored), configuration.Ledger.RestoreID)
}

// ReadArchivedIndexes is [replication.ReadArchivedIndexes] for the configured node, which may be running. A directory that
// is absent or unused has no marks.
func ReadArchivedIndexes(configuration *config.Config) (map[uint32]uint64, error) {
	if _, err := os.Stat(filepath.Join(configuration.Server.DataDirectory, layoutFileName)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return replication.ReadArchivedIndexes(vfs.Default, configuration.Server.DataDirectory)
}
