package pebbledisk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pomona-consortium/pomona/internal/replication/storage"
)

const (
	// A smaller batch costs less in the write-ahead log than an ingestion's own files and syncs.
	minIngestedBytes = 2 << 20
	ingestFilePrefix = "ingest-"
	// ingestTableFormat is the last with row blocks. The columnar writer allocates a copy of each large
	// value, so that a checkpoint would often start a garbage collection.
	ingestTableFormat = sstable.TableFormatPebblev4
)

// WriteBulk implements [storage.Disk]. It writes a large batch to table files and has
// Pebble adopt them, which spares the write-ahead log, the memtable and a flush.
//
// A table whose range of keys overlaps the memtable makes Pebble flush that. So
// each span of keys gets its own table.
func (disk *Disk) WriteBulk(operations storage.Batch) {
	if estimateBatchSize(operations) < minIngestedBytes {
		disk.Write(operations, true)
		return
	}
	slices.SortFunc(operations, func(left, right storage.Operation) int { return bytes.Compare(left.Key, right.Key) })
	var paths []string
	for len(operations) > 0 {
		prefix := storage.GetSpanPrefix(operations[0].Key)
		count := sort.Search(len(operations), func(index int) bool { return !bytes.HasPrefix(operations[index].Key, prefix) })
		paths = append(paths, disk.options.FS.PathJoin(disk.directory, fmt.Sprint(ingestFilePrefix, disk.ingestCount.Add(1))))
		checkError("write a table", disk.writeTable(paths[len(paths)-1], operations[:count]))
		operations = operations[count:]
	}
	// The tables must not survive a crash that loses an earlier write.
	disk.Write(nil, true)
	disk.runWrite("ingest tables", func() error { return disk.database.Ingest(context.Background(), paths) })
}

func (disk *Disk) writeTable(path string, operations storage.Batch) error {
	file, err := disk.options.FS.Create(path, categoryIngest)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: disk.options.BytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), disk.options.MakeWriterOptions(0, ingestTableFormat))
	for _, operation := range operations {
		if operation.Kind == storage.OperationSet {
			err = writer.Set(operation.Key, operation.Value)
		} else {
			err = writer.Delete(operation.Key)
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, writer.Close())
}

// removeUningestedTables removes what a crash during WriteBulk left.
func (disk *Disk) removeUningestedTables() error {
	fileSystem := disk.options.FS
	names, err := fileSystem.List(disk.directory)
	for _, name := range names {
		if strings.HasPrefix(name, ingestFilePrefix) {
			err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(disk.directory, name)))
		}
	}
	return err
}
