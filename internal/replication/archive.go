package replication

import (
	"cmp"
	"context"

	"github.com/pomona-consortium/pomona/internal/replication/replica"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// This file has what an archiver needs of a host. replica/archive.go explains the marks.

// ArchiveMark is the last index that a group has recorded as archived.
type ArchiveMark = replica.ArchiveMark

// GetArchiveState returns the local replica's last mark and then its barrier index: see [replica.Replica.GetBarrierIndex].
func (host *Host) GetArchiveState(groupID uint32) (mark ArchiveMark, barrierIndex uint64, err error) {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return mark, 0, err
	}
	return runner.core.GetArchiveMark(), runner.core.GetBarrierIndex(), nil
}

// StartArchiveMark proposes a mark if this host leads the group, and does not wait for it.
func (host *Host) StartArchiveMark(groupID uint32, archivedIndex uint64) {
	if runner, err := host.getRunner(groupID); err == nil {
		runner.post(nil, func() { runner.core.ProposeArchiveMark(archivedIndex, func(Outcome) {}) })
	}
}

// GetAppliedIndex returns an index that the local replica has applied, or zero. It may precede a result that has been delivered.
func (host *Host) GetAppliedIndex(groupID uint32) uint64 {
	runner, err := host.getRunner(groupID)
	if err != nil {
		return 0
	}
	return runner.getView().appliedIndex
}

// ReadAppliedPosition returns the index and the term of the last entry that the local replica has applied.
func (host *Host) ReadAppliedPosition(ctx context.Context, groupID uint32) (index, term uint64, err error) {
	position, _, err := callCore(ctx, host, groupID, func(core *replica.Replica, done func(wire.Position)) {
		done(core.GetAppliedPosition())
	})
	return position.Index, position.Term, err
}

// LogRead is a read of a group's applied entries that [Host.StartLogRead] has started.
type LogRead struct {
	groupID    uint32
	afterIndex uint64
	// runner is nil if the host has no running replica of the group.
	runner  *runner
	readers chan replica.LogReader
}

// StartLogRead starts a read of the entries after afterIndex, and does not wait for the replicas' thread. Start the reads
// of all groups before finishing any: they then share one pass of that thread, which takes milliseconds on a busy node.
func (host *Host) StartLogRead(ctx context.Context, groupID uint32, afterIndex uint64) LogRead {
	read := LogRead{groupID: groupID, afterIndex: afterIndex, readers: make(chan replica.LogReader, 1)}
	runner, err := host.getRunner(groupID)
	if err == nil && runner.post(ctx.Done(), func() { read.readers <- runner.core.OpenLogReader(afterIndex) }) {
		read.runner = runner
	}
	return read
}

// VisitEntries passes to visit the commands of each entry, in order, until visit returns false. visit must not block or
// modify them. If the log has dropped an entry that visit needs, isDropped is set. It may be called at most once.
func (read LogRead) VisitEntries(ctx context.Context, visit func(commands [][]byte) bool) (appliedIndex uint64, isDropped bool, err error) {
	const readBytes = 4 << 20
	if read.runner == nil {
		return 0, false, cmp.Or(ctx.Err(), newNoReplicaError(read.groupID))
	}
	var reader replica.LogReader
	select {
	case reader = <-read.readers:
	case <-ctx.Done():
		return 0, false, ctx.Err()
	case <-read.runner.stopped:
		return 0, false, newNoReplicaError(read.groupID)
	}
	afterIndex := read.afterIndex
	err = read.runner.runReader(func() {
		for afterIndex < reader.AppliedIndex && !isDropped {
			commandsByEntry := reader.ReadCommands(afterIndex, readBytes)
			for _, commands := range commandsByEntry {
				if !visit(commands) {
					return
				}
			}
			afterIndex, isDropped = afterIndex+uint64(len(commandsByEntry)), len(commandsByEntry) == 0
		}
	})
	return reader.AppliedIndex, isDropped, err
}
