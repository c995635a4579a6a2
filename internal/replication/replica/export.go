package replica

import "github.com/pomona-consortium/pomona/internal/replication/storage"

// Export is a copy of a key space at one applied index, which later commands do not change. Any thread may read it,
// until it is passed to [Replica.CloseExport] or the replica is closed.
type Export struct {
	// Index is that applied index.
	Index    uint64
	snapshot storage.Snapshot
}

// Scan calls visit for each key from start on, in ascending order, until visit returns false.
func (export *Export) Scan(start []byte, visit func(key, value []byte) bool) {
	export.snapshot.Scan(start, nil, func(key, value []byte) bool { return string(key) == ArchiveMarkKey || visit(key, value) })
}

// OpenExport passes to done an export that includes every entry applied so far. The replica must have recovered.
func (replica *Replica) OpenExport(done func(*Export)) {
	applier, export := &replica.applier, new(Export)
	replica.submit(QueueApply, func() {
		applier.runExclusively(func() {
			applier.machine.Flush()
			export.Index, export.snapshot = applier.applied.Index, applier.store.OpenSnapshot()
			applier.exports.Store(export, struct{}{})
		})
	}, func() { done(export) })
}

// CloseExport releases export. Any thread may call it.
func (replica *Replica) CloseExport(export *Export) { replica.applier.closeExport(export) }

func (applier *applier) closeExport(export *Export) {
	if _, isOpen := applier.exports.LoadAndDelete(export); isOpen {
		export.snapshot.Close()
	}
}

func (applier *applier) closeExports() {
	for export := range applier.exports.Range {
		applier.closeExport(export.(*Export))
	}
}
