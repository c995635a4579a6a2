package storage

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/raftlog"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// Format version 1 kept the logs on the [Disk]:
//
//	'h' group        Term, Vote, CommitIndex
//	'l' group index  the entries after the checkpoint; an index is 8 big-endian bytes
const (
	tagVersion1HardState = 'h'
	tagVersion1Log       = 'l'
)

// migrateLogs moves the logs of format version 1 to the segment files. A group's old
// records are deleted last, so a migration that was interrupted is repeated.
func (engine *Engine) migrateLogs() {
	for _, groupID := range listGroups(engine.disk, tagVersion1HardState) {
		group := Group(groupID)
		engine.WriteLog(group.readVersion1Log(engine.disk))
		var batch Batch
		batch.deletePrefix(group.makeKey(tagVersion1HardState))
		batch.deletePrefix(group.makeKey(tagVersion1Log))
		engine.disk.Write(batch, true)
	}
}

func (group Group) readVersion1Log(reader statestore.Reader) raftlog.Record {
	value, _ := reader.Get(group.makeKey(tagVersion1HardState))
	decoder, previous := wire.NewDecoder(value), group.ReadCheckpoint(reader).Position
	record := raftlog.Record{GroupID: uint32(group), State: raftlog.State{Previous: previous, LastIndex: previous.Index}}
	state := &record.State
	state.Term, state.Vote, state.CommitIndex = decoder.ReadInteger(), decoder.ReadInteger(), decoder.ReadInteger()
	group.finishRecord(decoder, "hard state")

	makeKey := func(index uint64) []byte { return binary.BigEndian.AppendUint64(group.makeKey(tagVersion1Log), index) }
	reader.Scan(makeKey(previous.Index+1), makeKey(math.MaxUint64), func(key, value []byte) bool {
		if state.LastIndex++; !slices.Equal(key, makeKey(state.LastIndex)) {
			Fail("log of group %d is corrupt: entry %d is missing", group, state.LastIndex)
		}
		decoder := wire.NewDecoder(value)
		record.Entries = append(record.Entries, decoder.ReadEntry(state.LastIndex))
		group.finishRecord(decoder, "log")
		return true
	})
	return record
}
