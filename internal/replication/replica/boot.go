package replica

import (
	"slices"

	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// BootRecord covers every vote and acknowledgement of a replica's incarnations since its machine booted.
// The vote itself is left out, because a replica that recovers gives up its vote in the term that it finds.
type BootRecord struct {
	Term uint64
	Last wire.Position
}

// BootStore keeps one replica's [BootRecord] in memory that outlives the process, and that a reboot loses.
// Its methods must not block.
//
// A disk that covers the record is not old, so its replica can recover with any majority. That holds only if no
// incarnation has run without this store since the record was saved, and the memory was not reverted with the disk.
// No peer can tell (journal/absent-voters.md), so the operator must declare it.
type BootStore interface {
	Load() (record BootRecord, found bool)
	Save(record BootRecord)
}

// saveBootRecord must be called once term and last are durable, and before a vote or an acknowledgement depends on them.
// It ignores the writes of a recovering replica, which trims its log too: its disk may be old.
func (replica *Replica) saveBootRecord(term uint64, last wire.Position) {
	if replica.bootStore != nil && replica.recovery == nil {
		replica.bootStore.Save(BootRecord{Term: term, Last: last})
	}
}

func (replica *Replica) isBootRecordCovered() bool {
	if replica.bootStore == nil {
		return false
	}
	record, found := replica.bootStore.Load()
	// A later position is not enough: a leader may have replaced it with the record's, and may count on that.
	return found && replica.hardState.Term >= record.Term &&
		(record.Last.Index < replica.log.previous.Index || replica.log.contains(record.Last))
}

// evaluateBootRecord ends the wait for silent peers if the disk covers the boot record.
//
// The record alone would suffice. But the group needs a majority to serve anyway, so the replica first hears from one, and
// from every peer that answers, and copies the best log. A false declaration then does harm only if all of those lag.
func (replica *Replica) evaluateBootRecord() {
	isAnswering := func(nodeID uint64) bool { return !replica.isSilentInRecovery(nodeID) }
	if replica.isBootRecordCovered() && !slices.ContainsFunc(replica.listAwaitedPeers(), isAnswering) && replica.hasStoredMajority(nil) {
		replica.recovery.pathCounter = &replica.counters.BootRecoveries
		replica.copyLog(replica.findBestLog())
	}
}
