package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

// directory is an open data directory and its first failure.
type directory struct {
	path       string
	fileSystem *fencedFileSystem
	disk       *pebbledisk.Disk
	engine     *storage.Engine

	failOnce sync.Once
	// failed is closed after err is set.
	failed      chan struct{}
	err         error
	fatalErrors chan error
}

func checkNodeID(fieldName string, nodeID uint64) error {
	if nodeID == 0 || nodeID > replica.MaxNodeID {
		return fmt.Errorf("%s is %d, expected a node ID between 1 and %d", fieldName, nodeID, replica.MaxNodeID)
	}
	return nil
}

func checkNodeIDs(fieldName string, nodeIDs []uint64) error {
	for index, nodeID := range nodeIDs {
		if err := checkNodeID(fmt.Sprintf("%s[%d]", fieldName, index), nodeID); err != nil {
			return err
		}
	}
	return nil
}

func openDirectory(config StorageConfig, logger *slog.Logger) (*directory, error) {
	if config.DataDirectory == "" || config.DeploymentID == "" {
		return nil, fmt.Errorf("DataDirectory is %q and DeploymentID is %q, expected both to be set",
			config.DataDirectory, config.DeploymentID)
	}
	if err := checkNodeID("NodeID", config.NodeID); err != nil {
		return nil, err
	}
	if config.FileSystem == nil {
		config.FileSystem = vfs.Default
	}
	directory := &directory{
		path: config.DataDirectory, fileSystem: &fencedFileSystem{FS: config.FileSystem},
		failed: make(chan struct{}), fatalErrors: make(chan error, 1),
	}
	var openErr error
	if err := directory.runUntilFailure(func() {
		if directory.disk, openErr = pebbledisk.Open(directory.fileSystem, directory.path, logger, directory.fail); openErr != nil {
			return
		}
		if openErr = storage.ClaimDisk(directory.disk, config.DeploymentID, config.NodeID); openErr != nil {
			openErr = errors.Join(openErr, directory.disk.Close())
			return
		}
		files := blockfile.Open(directory.fileSystem, directory.path)
		options := storage.DefaultOptions
		options.Sleep = time.Sleep
		directory.engine = storage.OpenEngine(directory.disk, files, options)
		// An earlier release's writes have no links. Pebble loses only a suffix of its flushes, so it cannot
		// lose those writes and keep a link that it has flushed after them.
		directory.engine.ExtendChains()
		directory.disk.FlushMemtable()
	}); err != nil {
		return nil, directory.close()
	}
	if openErr != nil {
		return nil, fmt.Errorf("open data directory %s: %w", directory.path, openErr)
	}
	return directory, nil
}

func (directory *directory) fail(err error) {
	directory.failOnce.Do(func() {
		directory.err = fmt.Errorf("storage failure in data directory %s: %w", directory.path, err)
		directory.fatalErrors <- directory.err
		close(directory.failed)
	})
}

// runCatchingFailure calls function, and makes a [storage.Fail] in it fatal.
func (directory *directory) runCatchingFailure(function func()) error {
	if err := storage.CatchFailure(function); err != nil {
		directory.fail(err)
		return directory.err
	}
	return nil
}

// runUntilFailure is like runCatchingFailure for a function that writes or
// waits for writers, and so may block for good once the disk has failed. After
// an error, function may still be running.
func (directory *directory) runUntilFailure(function func()) error {
	finished := make(chan error, 1)
	go func() { finished <- directory.runCatchingFailure(function) }()
	select {
	case err := <-finished:
		return err
	case <-directory.failed:
		return directory.err
	}
}

// close leaves a failed store open, since Pebble may never finish closing it, but lets it create no further file.
func (directory *directory) close() error {
	var closeErr error
	if isClosed(directory.failed) || directory.runUntilFailure(func() {
		closeErr = errors.Join(directory.engine.Close(), directory.disk.Close())
	}) != nil {
		directory.fileSystem.blockChanges()
		return directory.err
	}
	return closeErr
}

// InitGroups creates this node's replicas of new groups, atomically, while no host has the directory open. The
// groups start with the key spaces that importState supplies, or empty if it is nil. Every voter must be given the
// same voters and the same pairs.
func InitGroups(config StorageConfig, votersByGroup map[uint32][]uint64, importState ImportFunc) error {
	for groupID, voters := range votersByGroup {
		if err := checkNodeIDs("voters", voters); err != nil {
			return fmt.Errorf("group %d: %w", groupID, err)
		}
		if !slices.Contains(voters, config.NodeID) || len(slices.Compact(slices.Sorted(slices.Values(voters)))) != len(voters) {
			return fmt.Errorf("group %d: voters are %v, expected distinct nodes that include node %d", groupID, voters, config.NodeID)
		}
	}
	directory, err := openDirectory(config, slog.Default())
	if err != nil {
		return err
	}
	var initErr error
	if err := directory.runUntilFailure(func() {
		initErr = directory.engine.ImportGroups(votersByGroup, func() error {
			if importState == nil {
				return nil
			}
			return importState(directory.writePairs)
		})
	}); err != nil {
		return directory.close()
	}
	return errors.Join(initErr, directory.close())
}
