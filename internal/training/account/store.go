package account

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

// An account file is a snapshot frame, followed by one frame for each later change. Integers are little-endian.
//
//	4 bytes  the record's length
//	4 bytes  CRC-32C of the record
//	4 bytes  CRC-32C of the 8 bytes above
//	n bytes  a serialized AccountRecord
//	1 byte   frameEndMarker
const (
	formatVersion    = 2
	frameHeaderBytes = 12
	// frameEndMarker is not zero, which distinguishes a whole frame from one whose end a power loss has zeroed.
	frameEndMarker = 0xff
	// The file is rewritten once its changes exceed both minCompactionBytes and compactionRatio snapshots.
	minCompactionBytes = 1 << 20
	compactionRatio    = 2
)

// ErrCorrupt means that an account file is damaged in a way that no crash explains.
var ErrCorrupt = errors.New("the account is corrupt")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// BuildPath returns the path of a hospital's account file in directory.
func BuildPath(directory string, deployment identity.DeploymentID, hospital string) string {
	return filepath.Join(directory, fmt.Sprintf("%s.%s.account", hospital, deployment))
}

func encodeFrame(record *statev1.AccountRecord) ([]byte, error) {
	frame, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, frameHeaderBytes), record)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderBytes:], checksumTable))
	binary.LittleEndian.PutUint32(frame[8:], crc32.Checksum(frame[:8], checksumTable))
	return append(frame, frameEndMarker), nil
}

// decodeFrame returns the first record of data, or nil if its frame is incomplete.
func decodeFrame(data []byte) (record *statev1.AccountRecord, frameBytes int64, err error) {
	if len(data) < frameHeaderBytes {
		return nil, 0, nil
	}
	if crc32.Checksum(data[:8], checksumTable) != binary.LittleEndian.Uint32(data[8:]) {
		return nil, 0, errors.New("the frame header's checksum does not match")
	}
	frameBytes = frameHeaderBytes + int64(binary.LittleEndian.Uint32(data)) + 1
	if frameBytes > int64(len(data)) {
		return nil, 0, nil
	}
	encoded, marker := data[frameHeaderBytes:frameBytes-1], data[frameBytes-1]
	if crc32.Checksum(encoded, checksumTable) != binary.LittleEndian.Uint32(data[4:]) || marker != frameEndMarker {
		return nil, 0, errors.New("the record's checksum or end marker does not match")
	}
	record = &statev1.AccountRecord{}
	return record, frameBytes, proto.Unmarshal(encoded, record)
}

// replay is the state after the first appliedBytes of a file.
type replay struct {
	*state
	appliedBytes, snapshotBytes int64
	// snapshotHeader distinguishes the file from those that it replaced.
	snapshotHeader [frameHeaderBytes]byte
}

// applyFrames applies data, which is the rest of the file. It ignores an incomplete last frame: that frame was
// never synced, so no upload depends on it.
func (replay *replay) applyFrames(data []byte) error {
	for data = bytes.TrimRight(data, "\x00"); ; {
		record, frameBytes, err := decodeFrame(data)
		isSnapshot := replay.appliedBytes == 0
		switch {
		case err != nil:
		case record == nil && isSnapshot:
			err = errors.New("the snapshot is incomplete")
		case record == nil:
			return nil
		case isSnapshot && record.FormatVersion != formatVersion:
			return fmt.Errorf("format_version is %d, expected %d", record.FormatVersion, formatVersion)
		default:
			err = replay.applyRecord(record)
		}
		if err != nil {
			return fmt.Errorf("%w at offset %d: %w", ErrCorrupt, replay.appliedBytes, err)
		}
		if isSnapshot {
			replay.snapshotBytes, replay.snapshotHeader = frameBytes, [frameHeaderBytes]byte(data)
		}
		replay.appliedBytes, data = replay.appliedBytes+frameBytes, data[frameBytes:]
	}
}

// readState needs no lock, because a file's whole frames never change.
func readState(path string) (*state, error) {
	// The mark is read first, so that it covers no frame that is appended later. A copy of an account may have no lock file.
	var mark syncMark
	if lockFile, err := os.Open(path + ".lock"); err == nil {
		// The lock file of a copy may be newer than its account file.
		if stored, _ := readSyncMark(lockFile); stored.LockInode == readInode(lockFile) {
			mark = stored
		}
		_ = lockFile.Close()
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	replayed := replay{state: newState()}
	if err := cmp.Or(replayed.applyFrames(data), replayed.checkSyncMark(mark, path)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return replayed.state, nil
}

// store is one process's handle on an account file, which other processes may share.
//
// A transaction holds mutex and then the file lock, and first applies what other processes have appended. So all
// transactions on a file are serial, and each sees all earlier ones. Compaction renames a new file over the
// path, which the other processes detect by its inode.
type store struct {
	path string
	// isClosing ends a wait for the file lock.
	isClosing atomic.Bool

	mutex sync.Mutex // guards the fields below
	// The lock files stay open between transactions.
	lockFile, writerLock *os.File
	// file is nil if the next transaction must load the account again.
	file     *os.File
	fileInfo fs.FileInfo
	replay   replay
	// failure ends all use of the store. After a failed sync, the page cache may hold records that the disk lacks.
	failure error
	// failedWriteBytes is the size of a write that failed, until checkWritable succeeds.
	failedWriteBytes int
	// joins has the latest join of each study.
	joins map[string]*joinState
}

// openStore creates the file and its directory if they are missing.
func openStore(ctx context.Context, path string) (*store, error) {
	if err := config.CreatePrivateDirectory(filepath.Dir(path)); err != nil {
		return nil, err
	}
	lockFile, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	store := &store{path: path, lockFile: lockFile, replay: replay{state: newState()}, joins: map[string]*joinState{}}
	store.replay.observeUpload = store.observeUpload
	if err := store.loadOrCreateFile(ctx); err != nil {
		store.closeStore()
		return nil, err
	}
	return store, nil
}

func (store *store) loadOrCreateFile(ctx context.Context) error {
	if err := store.openWriterLock(); err != nil {
		return err
	}
	if err := store.acquireFileLock(ctx); err != nil {
		return err
	}
	defer store.releaseFileLock()
	return store.readOrCreateFile()
}

func (store *store) readOrCreateFile() error {
	if _, err := os.Stat(store.path); errors.Is(err, fs.ErrNotExist) {
		if _, found := readSyncMark(store.lockFile); found {
			return describeLoss(store.path, "the file is missing")
		}
		return store.writeSnapshot()
	}
	return store.readChanges()
}

// runTransaction appends and applies the record that buildRecord returns, unless it is nil. The record is
// durable after a later syncFile.
func (store *store) runTransaction(buildRecord func(*state) (*statev1.AccountRecord, error)) error {
	return store.runTransactionContext(context.Background(), buildRecord)
}

// runTransactionContext is runTransaction, whose wait for the file lock also ends with ctx.
func (store *store) runTransactionContext(ctx context.Context, buildRecord func(*state) (*statev1.AccountRecord, error)) error {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	defer countTimeSince(LockTimeCounter, time.Now())
	if store.failure != nil {
		return store.failure
	}
	if err := store.acquireFileLock(ctx); err != nil {
		return err
	}
	defer store.releaseFileLock()
	err := store.readChanges()
	if err == nil {
		record, buildErr := buildRecord(store.replay.state)
		if record == nil || buildErr != nil {
			return buildErr
		}
		err = store.appendRecord(record)
	}
	if err != nil {
		store.closeFile()
		return fmt.Errorf("account %s: %w", store.path, err)
	}
	return nil
}

// readChanges brings the state up to date, and removes the incomplete frame of a writer that failed.
func (store *store) readChanges() error {
	info, err := os.Stat(store.path)
	if err != nil {
		return err
	}
	if store.file == nil || !os.SameFile(info, store.fileInfo) {
		return store.reloadFile()
	}
	return store.readTail(info.Size())
}

// reloadFile first reads the rest of a file that was replaced, so that the joins see every upload.
func (store *store) reloadFile() error {
	isDrained := false
	if store.file != nil {
		info, err := store.file.Stat()
		isDrained = err == nil && store.readTail(info.Size()) == nil
	}
	nextGeneration := store.replay.generation + 1
	store.replay = replay{state: newState()}
	store.replay.observeUpload = store.observeUpload
	err := store.openFile()
	if err == nil {
		err = store.readTail(store.fileInfo.Size())
	}
	if err != nil || !isDrained || store.replay.generation != nextGeneration {
		store.invalidateJoins()
	}
	return err
}

// readTail applies the open file's frames up to fileBytes, which is its size.
func (store *store) readTail(fileBytes int64) error {
	isLoading := store.replay.appliedBytes == 0
	if fileBytes < store.replay.appliedBytes {
		store.failure = fmt.Errorf("%w: %s has %d bytes, expected at least %d",
			ErrCorrupt, store.path, fileBytes, store.replay.appliedBytes)
		return store.failure
	}
	data := make([]byte, fileBytes-store.replay.appliedBytes)
	if _, err := store.file.ReadAt(data, store.replay.appliedBytes); err != nil {
		return err
	}
	if err := store.replay.applyFrames(data); err != nil {
		return err
	}
	if isLoading {
		mark, _ := readSyncMark(store.lockFile)
		if err := store.replay.checkSyncMark(mark, store.path); err != nil {
			return err
		}
	}
	if store.replay.appliedBytes == fileBytes {
		return nil
	}
	return store.file.Truncate(store.replay.appliedBytes)
}

// appendRecord applies record first, so that an invalid one never reaches the file.
func (store *store) appendRecord(record *statev1.AccountRecord) error {
	replay := &store.replay
	if err := replay.applyRecord(record); err != nil {
		return err
	}
	if replay.hasMovedSpend || replay.appliedBytes-replay.snapshotBytes > max(minCompactionBytes, compactionRatio*replay.snapshotBytes) {
		return store.writeSnapshot()
	}
	frame, err := encodeFrame(record)
	if err != nil {
		return err
	}
	if _, err = store.file.WriteAt(frame, replay.appliedBytes); err != nil {
		store.failedWriteBytes = len(frame)
	}
	replay.appliedBytes += int64(len(frame))
	return cmp.Or(err, store.checkWriterLock())
}

// checkWritable fails from a failed write until one of the same size succeeds. Otherwise the agent would join each
// attempt and drop out.
func (store *store) checkWritable() error {
	store.mutex.Lock()
	hasFailed := store.failedWriteBytes > 0
	store.mutex.Unlock()
	if !hasFailed {
		return nil
	}
	return store.runTransaction(func(*state) (*statev1.AccountRecord, error) {
		// Every reader ignores trailing zeros.
		_, err := store.file.WriteAt(make([]byte, store.failedWriteBytes), store.replay.appliedBytes)
		if err := errors.Join(err, store.file.Truncate(store.replay.appliedBytes)); err != nil {
			return nil, fmt.Errorf("the account cannot be written: %w", err)
		}
		store.failedWriteBytes = 0
		return nil, nil
	})
}

func (store *store) writeSnapshot() error {
	store.replay.generation++
	store.replay.hasMovedSpend = false
	frame, err := encodeFrame(store.replay.buildSnapshot())
	if err != nil {
		return err
	}
	err = config.ReplaceFiles([]string{store.path}, 0o600, func(_ string, temporary *os.File) error {
		_, err := temporary.Write(frame)
		return cmp.Or(err, store.checkWriterLock())
	})
	if err != nil {
		store.failedWriteBytes = len(frame)
		return err
	}
	store.replay.snapshotHeader = [frameHeaderBytes]byte(frame)
	store.replay.appliedBytes, store.replay.snapshotBytes = int64(len(frame)), int64(len(frame))
	return store.openFile()
}

func (store *store) openFile() (err error) {
	store.closeFile()
	if store.file, err = os.OpenFile(store.path, os.O_RDWR, 0); err != nil {
		return err
	}
	if store.fileInfo, err = store.file.Stat(); err != nil {
		return err
	}
	if err := store.checkWriterLock(); err != nil {
		store.closeFile()
		return err
	}
	// The process that renamed the file may have crashed before it synced the directory.
	return config.SyncDirectory(filepath.Dir(store.path))
}

// closeFile syncs first, so that syncFile need only cover the open file.
func (store *store) closeFile() {
	if store.file != nil {
		store.failure = errors.Join(store.failure, store.file.Sync(), store.file.Close())
		store.file = nil
	}
}

// syncFile makes all earlier transactions durable, without blocking later ones.
func (store *store) syncFile() error {
	defer countTimeSince(SyncTimeCounter, time.Now())
	store.mutex.Lock()
	file, mark := store.file, syncMark{store.replay.snapshotHeader, store.replay.appliedBytes, readInode(store.lockFile)}
	store.mutex.Unlock()
	var err error
	if file != nil {
		err = file.Sync()
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	if store.failure == nil && !errors.Is(err, os.ErrClosed) {
		store.failure = err
	}
	if store.failure == nil && file != nil {
		store.writeSyncMark(mark)
	}
	return store.failure
}

func (store *store) closeStore() {
	store.isClosing.Store(true)
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.closeFile()
	_, _ = store.lockFile.Close(), store.writerLock.Close()
	store.failure = fmt.Errorf("account %s: %w", store.path, os.ErrClosed)
}
