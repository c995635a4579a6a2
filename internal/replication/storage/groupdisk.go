package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// referencePrefix starts a stored value that is a reference into the value store. A state
// machine's value with the same start is stored by reference whatever its size.
var referencePrefix = []byte("\xf7\x1e\x8c\x52\xb9\x03\xd4\x6a\x91\x2f\xe5\x78\x4b\xc6\x0d\xa3")

// GroupDisk is the [Disk] of one group. It keeps the large values of the group's
// key spaces in the value store, and its readers do not see the difference.
type GroupDisk struct {
	engine *Engine
	group  Group
	pins   pinTracker

	// writeMutex is held during each write, and guards the fields below.
	writeMutex sync.Mutex
	// writeSequence numbers the last link of the write chain, and is zero without one.
	writeSequence uint64
	// referencesByKey mirrors the group's tagReference records, so that a write need not read what it replaces.
	referencesByKey map[string]valuestore.Reference
}

// GetGroupDisk returns the disk through which all of a group's keys must be read and written.
func (engine *Engine) GetGroupDisk(group Group) *GroupDisk {
	engine.mutex.Lock()
	defer engine.mutex.Unlock()
	if engine.groupDisks[group] == nil {
		engine.groupDisks[group] = &GroupDisk{
			engine: engine, group: group, pins: pinTracker{values: engine.values}, referencesByKey: map[string]valuestore.Reference{},
		}
	}
	return engine.groupDisks[group]
}

// replaceTag converts between a key of a key space and that of its reference record.
func replaceTag(key []byte, tag byte) []byte { return slices.Concat([]byte{tag}, key[1:]) }

func decodeReference(encoded []byte) valuestore.Reference {
	decoder := wire.NewDecoder(encoded)
	reference := valuestore.ReadReference(decoder)
	if err := decoder.Finish(); err != nil {
		Fail("a value's reference is corrupt: %w", err)
	}
	return reference
}

func (engine *Engine) restoreReferences() {
	engine.disk.Scan([]byte{tagReference}, []byte{tagReference + 1}, func(key, value []byte) bool {
		reference, group := decodeReference(value), Group(binary.BigEndian.Uint32(key[1:]))
		requireSuccess(engine.values.Restore(reference))
		engine.GetGroupDisk(group).referencesByKey[string(replaceTag(key, tagState))] = reference
		return true
	})
}

// Write implements [Disk].
func (disk *GroupDisk) Write(batch Batch, sync bool) {
	disk.writeSeparated(batch, func() {}, func(batch Batch, releasesValues bool) {
		disk.engine.disk.Write(batch, sync || releasesValues)
	})
}

// WriteBulk implements [Disk].
func (disk *GroupDisk) WriteBulk(batch Batch) { disk.writeBulkWithPauses(batch, func() {}) }

func (disk *GroupDisk) writeBulkWithPauses(batch Batch, pause func()) {
	disk.writeSeparated(batch, pause, func(batch Batch, _ bool) { disk.engine.disk.WriteBulk(batch) })
}

// writeSeparated calls write with references in place of large values. write must sync if releasesValues is set.
func (disk *GroupDisk) writeSeparated(batch Batch, pause func(), write func(batch Batch, releasesValues bool)) {
	disk.writeMutex.Lock()
	defer disk.writeMutex.Unlock()
	disk.storeLargeValues(batch, pause)
	var released []valuestore.Reference
	var referenceRecords Batch
	removeReference := func(key []byte, isReplaced bool) {
		if reference, found := disk.referencesByKey[string(key)]; found {
			released = append(released, reference)
			if delete(disk.referencesByKey, string(key)); !isReplaced {
				referenceRecords.add(OperationDelete, replaceTag(key, tagReference), nil)
			}
		}
	}
	for index, operation := range batch {
		if operation.Kind == OperationDeleteRange {
			for key := range disk.referencesByKey {
				if key >= string(operation.Key) && key < string(operation.Value) {
					removeReference([]byte(key), false)
				}
			}
			continue
		}
		if removeReference(operation.Key, operation.reference != nil); operation.reference != nil {
			disk.referencesByKey[string(operation.Key)] = *operation.reference
			encoded := valuestore.AppendReference(nil, *operation.reference)
			batch[index].Value = slices.Concat(referencePrefix, encoded)
			referenceRecords.add(OperationSet, replaceTag(operation.Key, tagReference), encoded)
		}
	}
	if batch = append(batch, referenceRecords...); len(batch) > 0 {
		disk.extendChain(&batch)
	}
	write(batch, len(released) > 0)
	disk.pins.release(released...)
}

// storeLargeValues gives every operation with a large value a retained reference to a durable copy of it.
func (disk *GroupDisk) storeLargeValues(batch Batch, pause func()) {
	var values [][]byte
	var indexes []int
	for index, operation := range batch {
		if operation.reference != nil {
			disk.engine.values.Retain(*operation.reference)
		} else if operation.Kind == OperationSet && operation.Key[0] == tagState &&
			(len(operation.Value) >= disk.engine.options.LargeValueBytes || bytes.HasPrefix(operation.Value, referencePrefix)) {
			values, indexes = append(values, operation.Value), append(indexes, index)
		}
	}
	references, err := disk.engine.values.WriteWithPauses(values, pause)
	requireSuccess(err)
	for position, index := range indexes {
		batch[index].reference = &references[position]
	}
}

func (disk *GroupDisk) readValue(reference valuestore.Reference) []byte {
	value, err := disk.engine.values.Read(reference)
	requireSuccess(err)
	return value
}

// readCachedValue is readValue for a lookup by key. Scans read too much for the cache.
func (disk *GroupDisk) readCachedValue(reference valuestore.Reference) []byte {
	value := disk.readValue(reference)
	disk.engine.values.Cache(reference, value)
	return value
}

// Get implements [statestore.Reader].
func (disk *GroupDisk) Get(key []byte) ([]byte, bool) {
	defer disk.pins.unpin(disk.pins.pin())
	return resolvingReader{disk, disk.engine.disk}.Get(key)
}

// Scan implements [statestore.Reader].
func (disk *GroupDisk) Scan(start, end []byte, visit func(key, value []byte) bool) {
	defer disk.pins.unpin(disk.pins.pin())
	resolvingReader{disk, disk.engine.disk}.Scan(start, end, visit)
}

// OpenSnapshot implements [Disk]. The values that it can read are not freed until it is closed.
func (disk *GroupDisk) OpenSnapshot() Snapshot {
	return disk.pins.openSnapshot(disk.openUnpinnedSnapshot)
}

func (disk *GroupDisk) openUnpinnedSnapshot() Snapshot {
	stored := disk.engine.disk.OpenSnapshot()
	return closableReader{resolvingReader{disk, stored}, stored.Close}
}

type closableReader struct {
	statestore.Reader
	close func()
}

func (reader closableReader) Close() { reader.close() }

// resolvingReader replaces references by their values. Its user holds a pin, or is a snapshot.
type resolvingReader struct {
	disk   *GroupDisk
	stored statestore.Reader
}

func (reader resolvingReader) Get(key []byte) ([]byte, bool) {
	value, found := reader.stored.Get(key)
	if encoded, isReference := bytes.CutPrefix(value, referencePrefix); isReference {
		value = reader.disk.readCachedValue(decodeReference(encoded))
	}
	return value, found
}
