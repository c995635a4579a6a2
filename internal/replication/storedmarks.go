package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// ReadArchivedIndexes returns, by group ID, the index of the highest archive mark in the data directory of a
// node, which it does not modify. A leader proposes a mark only after the archive has its entries, so an uncommitted one
// counts too. If a part of the directory is damaged, the error comes with the marks of the rest.
//
// The node may be running. A read then fails if the node deletes or reuses a file meanwhile, so each part has maxAttemptCount attempts.
func ReadArchivedIndexes(fileSystem vfs.FS, path string) (map[uint32]uint64, error) {
	const maxAttemptCount = 3
	readOnly := pebbledisk.ReadOnlyFileSystem{FS: fileSystem}
	// After a failure, Pebble's goroutine may outlive this call.
	var mutex sync.Mutex
	indexes := map[uint32]uint64{}
	recordMark := func(groupID uint32, index uint64) {
		mutex.Lock()
		defer mutex.Unlock()
		indexes[groupID] = max(indexes[groupID], index)
	}
	retryRead := func(read func() error) (err error) {
		for range maxAttemptCount {
			if err = read(); err == nil {
				break
			}
		}
		return err
	}
	// The log is first, because a mark leaves it only after a checkpoint has the mark.
	err := errors.Join(
		retryRead(func() error { return visitLoggedMarks(blockfile.Open(readOnly, path), recordMark) }),
		retryRead(func() error { return visitCheckpointMarks(readOnly, path, recordMark) }),
	)
	mutex.Lock()
	defer mutex.Unlock()
	return maps.Clone(indexes), err
}

func visitLoggedMarks(files blockfile.Directory, visit func(groupID uint32, index uint64)) error {
	const readBytes = 16 << 20
	values, err := valuestore.Open(files)
	if err != nil {
		return err
	}
	defer values.Close()
	log, err := raftlog.Open(files, values, storage.DefaultOptions.Log)
	if err != nil {
		return err
	}
	defer log.Close()
	for _, groupID := range log.ListGroups() {
		state := log.GetState(groupID)
		for index := state.Previous.Index; index < state.LastIndex; {
			entries, err := log.ReadEntries(groupID, index, state.LastIndex, readBytes)
			if err != nil {
				return err
			}
			for _, entry := range entries {
				if index++; entry.GetType() != raftpb.EntryNormal {
					continue
				}
				payload, err := wire.DecodePayload(entry.GetData())
				if err != nil {
					return fmt.Errorf("log entry %d of group %d is corrupt: %w", index, groupID, err)
				}
				visit(groupID, payload.ArchivedIndex)
			}
		}
	}
	return nil
}

func visitCheckpointMarks(fileSystem pebbledisk.ReadOnlyFileSystem, path string, visit func(groupID uint32, index uint64)) error {
	opened := &directory{path: path, failed: make(chan struct{}), fatalErrors: make(chan error, 1)}
	return opened.runUntilFailure(func() {
		disk, err := pebbledisk.Open(fileSystem, path, slog.Default(), opened.fail)
		if err != nil {
			storage.Fail("%w", err)
		}
		defer disk.Close()
		for _, groupID := range storage.ListCheckpointGroups(disk) {
			group := storage.Group(groupID)
			visit(groupID, replica.ReadArchiveMark(group, group.OpenKeySpace(disk, group.ReadCheckpoint(disk).Generation)).Index)
		}
	})
}
