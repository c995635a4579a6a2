package replication

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GetSentMessageCount returns how many messages this node has sent to its peers, pings included.
func (host *Host) GetSentMessageCount() uint64 { return host.network.GetSentMessageCount() }

// GetSyncCount returns how many times this node has synced a file or a directory of its data directory.
func (host *Host) GetSyncCount() uint64 { return host.syncCount.Load() }

// syncCountingFS adds each sync of its files to syncCount.
type syncCountingFS struct {
	vfs.FS
	syncCount *atomic.Uint64
}

func (fileSystem syncCountingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return syncCountingFile{file, fileSystem.syncCount}, nil
}

func (fileSystem syncCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.Create(name, category))
}

func (fileSystem syncCountingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.OpenReadWrite(name, category, options...))
}

func (fileSystem syncCountingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.ReuseForWrite(oldName, newName, category))
}

func (fileSystem syncCountingFS) OpenDir(name string) (vfs.File, error) {
	return fileSystem.wrapFile(fileSystem.FS.OpenDir(name))
}

func (fileSystem syncCountingFS) Unwrap() vfs.FS { return fileSystem.FS }

type syncCountingFile struct {
	vfs.File
	syncCount *atomic.Uint64
}

func (file syncCountingFile) Sync() error {
	file.syncCount.Add(1)
	return file.File.Sync()
}

func (file syncCountingFile) SyncData() error {
	file.syncCount.Add(1)
	return file.File.SyncData()
}
