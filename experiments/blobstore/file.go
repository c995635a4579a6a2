package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const fileName = "blobs"

// extent is a range of the file, in bytes.
type extent struct{ offset, length int }

type indexEntry struct {
	extent
	writeTime time.Time
}

// valueFile holds one node's records in a single file, and is safe for concurrent use.
//
// A file for each value would need two syncs of its own, one of them for the directory. Here
// concurrent writes share one sync. They reuse the extents of deleted records, so a file of
// steady size needs no compaction, no metadata update and no new page of the page cache.
// The index is not stored: a record is valid if it matches its hash.
type valueFile struct {
	file   vfs.File
	syncer *groupSyncer

	// mutex guards the fields below. No free extent overlaps an indexed or a pending one.
	mutex sync.Mutex
	// index holds the synced records, and pendingExtents the writes in progress.
	index          map[Hash]indexEntry
	pendingExtents map[extent]struct{}
	// freeExtents are below endOffset, from which everything is free.
	freeExtents []extent
	endOffset   int
}

// openValueFile creates the file or indexes its records. Those include deleted
// records that were not yet overwritten, which a later collection deletes again.
func openValueFile(fileSystem vfs.FS, directory string) (*valueFile, error) {
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, fileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	if err = cmp.Or(err, file.Sync(), syncDirectory(fileSystem, directory)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	values := &valueFile{file: file, syncer: &groupSyncer{syncFile: file.SyncData}, index: map[Hash]indexEntry{}, pendingExtents: map[extent]struct{}{}}
	for offset := 0; offset < len(content); {
		length := sectorBytes
		if record, isValid := decodeRecord(content[offset:]); isValid && record.isIntact() {
			length = record.countEncodedBytes()
			values.index[record.hash] = indexEntry{extent{offset, length}, time.Now()}
		}
		offset += length
	}
	values.rebuildFreeExtents()
	return values, nil
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// writeRecords returns once the encoded records are synced. A record replaces an earlier one with its hash.
func (values *valueFile) writeRecords(encoded []byte) error {
	var records []record
	for offset := 0; offset < len(encoded); {
		record, isValid := decodeRecord(encoded[offset:])
		if !isValid {
			return fmt.Errorf("the record at offset %d of %d bytes is malformed", offset, len(encoded))
		}
		records, offset = append(records, record), offset+record.countEncodedBytes()
	}
	allocated := values.allocateExtent(len(encoded))
	_, err := values.file.WriteAt(encoded, int64(allocated.offset))
	if err == nil {
		err = values.syncer.waitForSync()
	}

	values.mutex.Lock()
	defer values.mutex.Unlock()
	delete(values.pendingExtents, allocated)
	if err != nil {
		return err
	}
	offset := allocated.offset
	for _, record := range records {
		values.index[record.hash] = indexEntry{extent{offset, record.countEncodedBytes()}, time.Now()}
		offset += record.countEncodedBytes()
	}
	return nil
}

// allocateExtent returns a pending extent, by first fit.
func (values *valueFile) allocateExtent(length int) extent {
	values.mutex.Lock()
	defer values.mutex.Unlock()
	allocated := extent{values.endOffset, length}
	if index := slices.IndexFunc(values.freeExtents, func(free extent) bool { return free.length >= length }); index >= 0 {
		free := values.freeExtents[index]
		allocated.offset, values.freeExtents[index] = free.offset, extent{free.offset + length, free.length - length}
	} else {
		values.endOffset += length
	}
	values.pendingExtents[allocated] = struct{}{}
	return allocated
}

// readValue does not verify the value, whose extent may be reused during the read.
func (values *valueFile) readValue(hash Hash) ([]byte, error) {
	values.mutex.Lock()
	entry := values.index[hash]
	values.mutex.Unlock()
	encoded := make([]byte, entry.length)
	_, err := values.file.ReadAt(encoded, int64(entry.offset))
	record, isValid := decodeRecord(encoded)
	if !isValid {
		return nil, errors.Join(fmt.Errorf("the file has no record with hash %x", hash), err)
	}
	return record.value, err
}

// deleteUnreferenced deletes the records that were written before cutoffTime and are not referenced.
func (values *valueFile) deleteUnreferenced(isReferenced map[Hash]bool, cutoffTime time.Time) {
	values.mutex.Lock()
	defer values.mutex.Unlock()
	maps.DeleteFunc(values.index, func(hash Hash, entry indexEntry) bool {
		return !isReferenced[hash] && entry.writeTime.Before(cutoffTime)
	})
	values.rebuildFreeExtents()
}

func (values *valueFile) rebuildFreeExtents() {
	usedExtents := slices.Collect(maps.Keys(values.pendingExtents))
	for _, entry := range values.index {
		usedExtents = append(usedExtents, entry.extent)
	}
	slices.SortFunc(usedExtents, func(left, right extent) int { return cmp.Compare(left.offset, right.offset) })
	values.freeExtents, values.endOffset = nil, 0
	for _, used := range usedExtents {
		if used.offset > values.endOffset {
			values.freeExtents = append(values.freeExtents, extent{values.endOffset, used.offset - values.endOffset})
		}
		values.endOffset = used.offset + used.length
	}
}
