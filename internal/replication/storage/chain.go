package storage

import (
	"encoding/binary"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// A checkpoint is incremental, so it is valid only together with every earlier write of its group. A [Disk] with a
// damaged index or write-ahead log can lose a write and keep later ones, without an error. The write chain detects that.
//
// Each write of a group sets the key of its own sequence number and deletes its predecessor's. The first write sets the
// key of number 0 instead, which is never deleted. So an intact group has no key, or 0 and one other. A lost write leaves
// its predecessor's key behind, or lacks number 0.
//
// The chain does not depend on the content of a write, so it stays valid under a release that does not extend it.

func (group Group) makeChainKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(group.makeKey(tagChain), sequence)
}

// extendChain adds the next link to batch. The caller must exclude the group's other writes until batch is written.
func (disk *GroupDisk) extendChain(batch *Batch) {
	if disk.writeSequence == 0 {
		batch.add(OperationSet, disk.group.makeChainKey(0), nil)
	} else {
		batch.add(OperationDelete, disk.group.makeChainKey(disk.writeSequence), nil)
	}
	disk.writeSequence++
	batch.add(OperationSet, disk.group.makeChainKey(disk.writeSequence), nil)
}

// verifyChains fails unless every group's chain is intact, and restores the groups' sequence numbers.
func (engine *Engine) verifyChains() {
	for _, groupID := range listGroups(engine.disk, tagChain) {
		group := Group(groupID)
		prefix := group.makeKey(tagChain)
		var sequences []uint64
		engine.disk.Scan(prefix, statestore.GetPrefixEnd(prefix), func(key, _ []byte) bool {
			sequences = append(sequences, binary.BigEndian.Uint64(key[len(prefix):]))
			return true
		})
		if len(sequences) != 2 || sequences[0] != 0 {
			Fail("%w: the checkpoint of group %d has lost a write: its chain has the sequence numbers %v, expected 0 and one other",
				ErrCorrupt, group, sequences)
		}
		engine.GetGroupDisk(group).writeSequence = sequences[1]
	}
}

// ExtendChains adds a link to the chain of every stored group. No other write may be in progress.
func (engine *Engine) ExtendChains() {
	var batch Batch
	for _, groupID := range engine.ListGroups() {
		engine.GetGroupDisk(Group(groupID)).extendChain(&batch)
	}
	engine.disk.Write(batch, true)
}
