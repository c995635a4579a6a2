package replication

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fenceTimeout bounds the wait for the calls in progress, since a failed disk may never complete them.
const fenceTimeout = 5 * time.Second

// fencedFileSystem can stop the creation, renaming and removal of files. A failed store cannot be closed, so its
// background work continues, and would otherwise change a directory that its owner has released.
type fencedFileSystem struct {
	vfs.FS
	// changeMutex is read-locked during each change, and locked for good by blockChanges.
	changeMutex sync.RWMutex
	blockOnce   sync.Once
}

// blockChanges waits for the changes in progress. Later ones block until the process exits, because Pebble panics at some errors.
func (fileSystem *fencedFileSystem) blockChanges() {
	fileSystem.blockOnce.Do(func() {
		locked := make(chan struct{})
		go func() {
			fileSystem.changeMutex.Lock()
			close(locked)
		}()
		select {
		case <-locked:
		case <-time.After(fenceTimeout):
		}
	})
}

func (fileSystem *fencedFileSystem) startChange() (finishChange func()) {
	fileSystem.changeMutex.RLock()
	return fileSystem.changeMutex.RUnlock
}

func (fileSystem *fencedFileSystem) Unwrap() vfs.FS { return fileSystem.FS }

func (fileSystem *fencedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fileSystem.startChange()()
	return fileSystem.FS.Create(name, category)
}

func (fileSystem *fencedFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	defer fileSystem.startChange()()
	return fileSystem.FS.OpenReadWrite(name, category, options...)
}

func (fileSystem *fencedFileSystem) Link(oldName, newName string) error {
	defer fileSystem.startChange()()
	return fileSystem.FS.Link(oldName, newName)
}

func (fileSystem *fencedFileSystem) Rename(oldName, newName string) error {
	defer fileSystem.startChange()()
	return fileSystem.FS.Rename(oldName, newName)
}

func (fileSystem *fencedFileSystem) Remove(name string) error {
	defer fileSystem.startChange()()
	return fileSystem.FS.Remove(name)
}
