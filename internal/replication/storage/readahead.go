package storage

import (
	"bytes"

	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
)

// A state machine's commands wait while it scans, so a scan reads its values from the value store concurrently, in batches. The
// first batch has one pair, because many scans need no more, and each is readAheadFactor times as long as the previous one.
const (
	readAheadFactor   = 8
	maxReadAheadCount = 32
	maxReadAheadBytes = 1 << 20
)

// storedPair is a key with its value, or with the reference from which to read that.
type storedPair struct {
	key, value []byte
	reference  *valuestore.Reference
}

func (reader resolvingReader) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var batch []storedPair
	batchBytes, maxCount := 0, 1
	visitBatch := func() bool {
		pairs := batch
		batch, batchBytes, maxCount = batch[:0], 0, min(readAheadFactor*maxCount, maxReadAheadCount)
		reader.disk.readValues(pairs)
		for _, pair := range pairs {
			if !visit(pair.key, pair.value) {
				return false
			}
		}
		return true
	}
	reader.stored.Scan(start, end, func(key, value []byte) bool {
		pair := storedPair{key: key, value: value}
		if encoded, isReference := bytes.CutPrefix(value, referencePrefix); isReference {
			pair.reference = new(decodeReference(encoded))
			batchBytes += int(pair.reference.Length)
		} else if len(batch) == 0 {
			return visit(key, value)
		}
		batch = append(batch, pair)
		return len(batch) < maxCount && batchBytes < maxReadAheadBytes || visitBatch()
	})
	if len(batch) > 0 {
		visitBatch()
	}
}

// readValues sets the value of each pair that has a reference.
func (disk *GroupDisk) readValues(pairs []storedPair) {
	var reads errgroup.Group
	for index, pair := range pairs {
		if pair.reference != nil {
			reads.Go(func() (err error) {
				pairs[index].value, err = disk.engine.values.Read(*pair.reference)
				return err
			})
		}
	}
	requireSuccess(reads.Wait())
}
