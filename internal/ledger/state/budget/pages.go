package budget

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// No command runs during a flush, and the columns have megabytes. So a flush only takes copy-on-write snapshots of
// their changed blocks, and the goroutine that stores or hashes a page encodes it.

// columnSnapshot has one block of a column as it was at a flush. It is safe for concurrent use.
type columnSnapshot struct {
	mutex sync.Mutex // guards the fields below
	// values is part of the column until isCopy is set. The shard calls detach before it changes that part.
	values []uint64
	isCopy bool
}

func (snapshot *columnSnapshot) detach() {
	snapshot.mutex.Lock()
	defer snapshot.mutex.Unlock()
	if !snapshot.isCopy {
		snapshot.values, snapshot.isCopy = slices.Clone(snapshot.values), true
	}
}

// takeValues transfers the copy to its only caller.
func (snapshot *columnSnapshot) takeValues() (values []uint64) {
	snapshot.detach()
	snapshot.mutex.Lock()
	defer snapshot.mutex.Unlock()
	values, snapshot.values = snapshot.values, nil
	return values
}

// takeSnapshot returns a snapshot of values, which are in block.
func (shard *Shard) takeSnapshot(block uint32, values []uint64) *columnSnapshot {
	snapshot := &columnSnapshot{values: values}
	shard.snapshots[block] = append(shard.snapshots[block], snapshot)
	return snapshot
}

// detachSnapshots must precede every change to the block's balances or prior spends.
func (shard *Shard) detachSnapshots(block uint32) {
	for _, snapshot := range shard.snapshots[block] {
		snapshot.detach()
	}
	shard.snapshots[block] = nil
}

// flushPages writes the pages of one block that differ from the store.
func (shard *Shard) flushPages(block uint32) {
	blockStart, blockEnd := shard.getBlockBounds(block)
	var getBalances func() []uint64
	for firstSlot := blockStart; firstSlot < blockEnd; firstSlot += pageSlotCount {
		endSlot := min(firstSlot+pageSlotCount, blockEnd)
		if endSlot > shard.flushedPatientCount || shard.dirtyPatientPages[firstSlot/pageSlotCount] {
			shard.flushPatientPage(firstSlot, endSlot)
		}
		if !shard.dirtyPages[firstSlot/pageSlotCount] {
			continue
		}
		if getBalances == nil {
			getBalances = shard.captureBalances(block)
		}
		key, sizeBytes := makePageKey(balancePagePrefix, firstSlot), (endSlot-firstSlot)*balanceRecordSize
		statestore.SetLazily(shard.store, key, sizeBytes, func(page []byte) []byte {
			for _, units := range getBalances()[firstSlot-blockStart : endSlot-blockStart] {
				page = binary.LittleEndian.AppendUint64(page, units)
			}
			return page
		})
	}
	if getBalances == nil {
		// An idle block's prepayment would keep its sets in memory.
		shard.endPrepayment(block)
	}
}

// captureBalances returns a function that any goroutine may call for the block's present balances.
func (shard *Shard) captureBalances(block uint32) func() []uint64 {
	firstSlot, endSlot := shard.getBlockBounds(block)
	snapshot, policyIDs := shard.takeSnapshot(block, shard.remainingUnits[firstSlot:endSlot]), shard.policyIDs[firstSlot:endSlot]
	prepaid := shard.prepayments[block]
	if prepaid != nil {
		prepaid = new(*prepaid)
		prepaid.changes = slices.Clone(prepaid.changes)
	}
	return sync.OnceValue(func() []uint64 {
		balances := snapshot.takeValues()
		prepaid.restoreBalances(balances, policyIDs)
		return balances
	})
}

// flushPatientPage needs no snapshot of digests and policies, which never change.
func (shard *Shard) flushPatientPage(firstSlot, endSlot int) {
	digests, policyIDs := shard.directory.digests[firstSlot:endSlot], shard.policyIDs[firstSlot:endSlot]
	priorSpends := shard.takeSnapshot(uint32(firstSlot/blockSlotCount), shard.priorSpendUnits[firstSlot:endSlot])
	statestore.SetLazily(shard.store, makePageKey(patientPagePrefix, firstSlot), len(digests)*patientRecordSize, func(page []byte) []byte {
		for offset, priorSpendUnits := range priorSpends.takeValues() {
			page = append(append(page, digests[offset][:]...), policyIDs[offset])
			page = binary.LittleEndian.AppendUint64(page, priorSpendUnits)
		}
		return page
	})
}
