package fault

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

const (
	directoryMode = 0o700
	fileMode      = 0o600
)

// storeCopier copies a Pebble directory in two steps, of which only the short second one needs the
// process stopped. It relies on two properties of Pebble: a table or blob file never changes once the
// manifest lists it, and a write-ahead log other than the newest never changes while it keeps its name.
type storeCopier struct {
	source, destination string
	// copiedLogs are the names that copyLogs found, oldest first.
	copiedLogs []string
}

// copyLogs may run while the store is written. It includes the newest log, because overwriting that
// copy later is faster than allocating it.
func (copier *storeCopier) copyLogs() error {
	entries, err := os.ReadDir(copier.source)
	if err := cmp.Or(err, os.MkdirAll(copier.destination, directoryMode)); err != nil {
		return err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".log" {
			continue
		}
		if err := copier.copyFile(entry.Name()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		copier.copiedLogs = append(copier.copiedLogs, entry.Name())
	}
	// A name is a decimal number of at least six digits.
	slices.SortStableFunc(copier.copiedLogs, func(a, b string) int { return cmp.Compare(len(a), len(b)) })
	return nil
}

// finishCopy must not run while the store is written.
func (copier *storeCopier) finishCopy() error {
	isCurrent := map[string]bool{}
	closedLogs := copier.copiedLogs[:max(len(copier.copiedLogs)-1, 0)]
	err := fs.WalkDir(os.DirFS(copier.source), ".", func(name string, entry fs.DirEntry, err error) error {
		isCurrent[name] = true
		switch {
		case err != nil || slices.Contains(closedLogs, name):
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
