package replication

import (
	"context"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// exportPageBytes is the size at which a page of an export ends.
const exportPageBytes = 1 << 20

// Pair is one key of a key space and its value.
type Pair = wire.Pair

// ExportKeySpace passes the group's key space to visit, in nonempty pages in order of key. All pages are of one applied
// index, which includes every command committed before the call. Only the leader exports. visit may block, and delays
// neither commands nor a stop of the replica.
func (host *Host) ExportKeySpace(ctx context.Context, groupID uint32, visit func([]Pair) error) error {
	return host.RunExport(ctx, groupID, func(_ uint64, scan func(visit func([]Pair) error) error) error { return scan(visit) })
}

// RunExport is like [Host.ExportKeySpace], but first passes to use the applied index, with the function that reads the pages.
func (host *Host) RunExport(
	ctx context.Context, groupID uint32, use func(index uint64, scan func(visit func([]Pair) error) error) error,
) error {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return err
	}
	if err := host.Read(ctx, groupID, func(statestore.StateMachine) {}); err != nil {
		return err
	}
	// The wait ignores ctx, because an abandoned export would stay open for as long as the replica runs.
	exports := make(chan *replica.Export, 1)
	runner.post(nil, func() { runner.core.OpenExport(func(export *replica.Export) { exports <- export }) })
	var export *replica.Export
	select {
	case export = <-exports:
	case <-runner.stopped:
		return newNoReplicaError(groupID)
	}
	// A replica that has stopped closes its exports itself.
	defer func() { _ = runner.runReader(func() { runner.core.CloseExport(export) }) }()
	return use(export.Index, func(visit func([]Pair) error) error { return runner.scanExport(ctx, export, visit) })
}

func (runner *runner) scanExport(ctx context.Context, export *replica.Export, visit func([]Pair) error) error {
	for start := []byte{}; ctx.Err() == nil; {
		var page []Pair
		if err := runner.runReader(func() { page = readPage(export, start) }); err != nil || len(page) == 0 {
			return err
		}
		start = slices.Concat(page[len(page)-1].Key, []byte{0})
		if err := visit(page); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func readPage(export *replica.Export, start []byte) (page []Pair) {
	pageBytes := 0
	export.Scan(start, func(key, value []byte) bool {
		page, pageBytes = append(page, Pair{Key: key, Value: value}), pageBytes+len(key)+len(value)
		return pageBytes < exportPageBytes
	})
	return page
}

// ImportFunc supplies the initial key spaces of new groups. It may call writePairs concurrently, with distinct keys.
type ImportFunc func(writePairs func(groupID uint32, pairs []Pair) error) error

func (directory *directory) writePairs(groupID uint32, pairs []Pair) error {
	var batch storage.Batch
	storage.Group(groupID).SetPairs(&batch, 0, pairs)
	return directory.runUntilFailure(func() { directory.engine.GetGroupDisk(storage.Group(groupID)).WriteBulk(batch) })
}

// runReader calls read unless the replica has stopped, and keeps its storage open meanwhile.
func (runner *runner) runReader(read func()) error {
	runner.readersMutex.RLock()
	defer runner.readersMutex.RUnlock()
	if isClosed(runner.stopped) {
		return newNoReplicaError(runner.groupID)
	}
	return runner.host.directory.runCatchingFailure(read)
}
