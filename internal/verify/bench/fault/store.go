package fault

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/blockfile"
	"github.com/pomona-consortium/pomona/internal/replication/pebbledisk"
	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// storeCopier copies a data directory in three steps, of which only the short second one needs the
// process stopped. A table or blob file of Pebble never changes once the manifest lists it, and a log
// file other than the newest of its kind never changes while it keeps its name. The third step copies
// the value store, whose referenced blocks the process may have reused by then, so it verifies them.
type storeCopier struct {
	source, destination string
	// copiedLogs are the names that copyLogs found, and closedLogs those that no longer change.
	copiedLogs, closedLogs []string
}

// copyLogs may run while the store is written. It includes the newest log, because overwriting that
// copy later is faster than allocating it.
func (copier *storeCopier) copyLogs() error {
	entries, err := os.ReadDir(copier.source)
	if err := cmp.Or(err, os.MkdirAll(copier.destination, directoryMode)); err != nil {
		return err
	}
	for _, suffix := range []string{".log", raftlog.FileSuffix} {
		var names []string
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) != suffix {
				continue
			}
			if err := copier.copyFile(entry.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			names = append(names, entry.Name())
		}
		// A name is a decimal number of at least six digits.
		slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
		copier.copiedLogs = append(copier.copiedLogs, names...)
		copier.closedLogs = append(copier.closedLogs, names[:max(len(names)-1, 0)]...)
	}
	return nil
}

// copyValues follows finishCopy, and may run while the store is written. It returns a
// [valuestore.ErrCorrupt] if the process has overwritten a value that the copy refers to.
func (copier *storeCopier) copyValues() error {
	if err := copier.copyFile(valuestore.FileName); errors.Is(err, fs.ErrNotExist) {
		// Format version 1 has no value store, and opening its copy would migrate that.
		return nil
	} else if err != nil {
		return err
	}
	disk, err := pebbledisk.Open(vfs.Default, copier.destination, slog.Default(), func(err error) { panic(err) })
	if err != nil {
		return err
	}
	defer disk.Close()
	return storage.CatchFailure(func() {
		engine := storage.OpenEngine(disk, blockfile.Open(vfs.Default, copier.destination), storage.DefaultOptions)
		defer engine.Close()
		for _, groupID := range engine.ListGroups() {
			group, state := storage.Group(groupID), engine.Log.GetState(groupID)
			engine.ReadEntries(group, state.Previous.Index, state.LastIndex, math.MaxUint64)
			group.OpenKeySpace(engine.GetGroupDisk(group), group.ReadCheckpoint(disk).Generation).
				Scan(nil, nil, func(_, _ []byte) bool { return true })
		}
	})
}

// finishCopy must not run while the store is written.
func (copier *storeCopier) finishCopy() error {
	isCurrent := map[string]bool{}
	err := fs.WalkDir(os.DirFS(copier.source), ".", func(name string, entry fs.DirEntry, err error) error {
		isCurrent[name] = true
		switch {
		case err != nil || slices.Contains(copier.closedLogs, name) || name == valuestore.FileName:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(copier.destination, name), directoryMode)
		case filepath.Ext(name) == ".sst" || filepath.Ext(name) == ".blob":
			return os.Link(filepath.Join(copier.source, name), filepath.Join(copier.destination, name))
		default:
			return copier.copyFile(name)
		}
	})
	for _, name := range copier.copiedLogs {
		if !isCurrent[name] {
			err = errors.Join(err, os.RemoveAll(filepath.Join(copier.destination, name)))
		}
	}
	return err
}

// copyFile does not truncate an earlier copy. A log never shrinks.
func (copier *storeCopier) copyFile(name string) error {
	source, err := os.Open(filepath.Join(copier.source, name))
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(filepath.Join(copier.destination, name), os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}
