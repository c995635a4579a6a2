package replication

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// bootFileVersion is part of each file's name, so a binary never reads another layout.
const bootFileVersion = 1

// bootContent is the layout of a boot file, in the machine's byte order. A save fills the unused slot and then counts
// itself, so a process that is killed at any instruction leaves a whole record.
type bootContent struct {
	// saveCount modulo 2 is the index of the current slot. It is zero without a record.
	saveCount atomic.Uint64
	slots     [2]struct{ term, lastIndex, lastTerm uint64 }
}

// bootFile implements [replica.BootStore] with a mapped file, so that a save costs no system call.
type bootFile struct {
	mapping []byte
	content *bootContent
}

// prepareBootDirectory returns the start of the path of each of the node's boot files, or "" if it keeps none.
// The name covers the boot's ID, so no copy of the directory makes a file valid on another machine or after a reboot.
func prepareBootDirectory(config Config) (pathPrefix string, err error) {
	path := config.SameBootDirectory
	if path == "" {
		return "", nil
	}
	if !filepath.IsAbs(path) {
		return "", fmt.Errorf("same_boot_directory is %q, expected an absolute path", path)
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return "", fmt.Errorf("same_boot_directory: %w", err)
	}
	bootID, err := readBootID(path)
	if err != nil {
		return "", fmt.Errorf("same_boot_directory %s: %w", path, err)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q", bootID, config.DeploymentID))
	return filepath.Join(path, fmt.Sprintf("v%d-%x-node-%d-group-", bootFileVersion, digest[:16], config.NodeID)), nil
}

// openBootStore returns nil if the node keeps no boot records. A failure is fatal, since a replica that ran without
// its file would outdate the record there.
func (runner *runner) openBootStore() replica.BootStore {
	if runner.host.bootPathPrefix == "" {
		return nil
	}
	file, err := openBootFile(fmt.Sprint(runner.host.bootPathPrefix, runner.groupID))
	if err != nil {
		storage.Fail("open the file of group %d in same_boot_directory: %w", runner.groupID, err)
	}
	runner.bootFile = file
	return file
}

func openBootFile(path string) (_ *bootFile, err error) {
	const size = unsafe.Sizeof(bootContent{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// Writing a byte after the content allocates its page. A full file system is then an error here, and no SIGBUS later.
	if _, err := file.WriteAt([]byte{0}, int64(size)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return &bootFile{mapping: mapping, content: (*bootContent)(unsafe.Pointer(&mapping[0]))}, nil
}

func (file *bootFile) Load() (record replica.BootRecord, found bool) {
	saveCount := file.content.saveCount.Load()
	slot := &file.content.slots[saveCount%2]
	return replica.BootRecord{Term: slot.term, Last: wire.Position{Index: slot.lastIndex, Term: slot.lastTerm}}, saveCount > 0
}

func (file *bootFile) Save(record replica.BootRecord) {
	saveCount := file.content.saveCount.Load() + 1
	slot := &file.content.slots[saveCount%2]
	slot.term, slot.lastIndex, slot.lastTerm = record.Term, record.Last.Index, record.Last.Term
	file.content.saveCount.Store(saveCount)
}

// close accepts a nil file.
func (file *bootFile) close() {
	if file != nil {
		// Munmap fails only for a range that is not mapped.
		_ = unix.Munmap(file.mapping)
	}
}
