package replica

import (
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/storage"
	"github.com/pomona-consortium/pomona/internal/replication/valuestore"
	"github.com/pomona-consortium/pomona/internal/replication/wire"
)

// minLongApplyBytes exceeds a batch of small commands.
const minLongApplyBytes = 12 << 10

// applier owns the state machine. Only QueueApply changes it, under mutex;
// any thread may read it under the read lock.
type applier struct {
	group   storage.Group
	storage *storage.Engine
	open    statestore.OpenFunc
	// isBarrier may be nil.
	isBarrier func(command []byte) bool
	// onLongApply may be nil.
	onLongApply func()
	archive     archiveState
	queries     queryCounter

	mutex   sync.RWMutex
	store   *storage.BufferedStore
	machine statestore.StateMachine
	applied wire.Position
	// captured has the states that QueueHash has not finished, oldest first.
	captured []*capturedState
	// exports is the set of open *Export values. mutex does not guard it.
	exports sync.Map
	// isTorn stays set if a storage failure interrupts a change.
	isTorn bool
}

// ReadMachine calls read with the state machine, under its read lock. The
// replica must have recovered. Any thread may call it.
func (replica *Replica) ReadMachine(read func(machine statestore.StateMachine)) {
	defer replica.applier.queries.startQuery().Add(-1)
	replica.applier.mutex.RLock()
	defer replica.applier.mutex.RUnlock()
	if replica.applier.isTorn {
		storage.Fail("state machine of group %d was interrupted by a storage failure", replica.group)
	}
	read(replica.applier.machine)
}

func (applier *applier) runExclusively(function func()) {
	applier.mutex.Lock()
	defer applier.mutex.Unlock()
	applier.isTorn = true
	function()
	applier.isTorn = false
}

// load opens the state machine at checkpoint, after writing the batch that
// installs it, if any. The batch deletes the key space that readers now use, so
// it is written under the lock too.
func (applier *applier) load(checkpoint storage.Checkpoint, installBatch storage.Batch) {
	applier.runExclusively(func() {
		if installBatch != nil {
			applier.storage.GetGroupDisk(applier.group).Write(installBatch, true)
		}
		applier.closeStore()
		store := storage.NewBufferedStore(applier.storage, applier.group, checkpoint.Generation)
		machine, err := applier.open(store)
		if err != nil {
			storage.Fail("open the state machine of group %d at index %d: %w", applier.group, checkpoint.Position.Index, err)
		}
		applier.store, applier.machine, applier.applied = store, machine, checkpoint.Position
		applier.loadArchiveState()
	})
}

func (applier *applier) closeStore() {
	if applier.store != nil {
		applier.store.Close()
		applier.store = nil
	}
}

func (applier *applier) close() {
	applier.releaseCaptured(len(applier.captured))
	applier.closeExports()
	applier.closeStore()
}

// decodePayload returns an empty payload for a membership change.
func decodePayload(group storage.Group, entry *raftpb.Entry) wire.Payload {
	if entry.GetType() != raftpb.EntryNormal {
		return wire.Payload{}
	}
	payload, err := wire.DecodePayload(entry.GetData())
	if err != nil {
		storage.Fail("log entry %d of group %d is corrupt: %w", entry.GetIndex(), group, err)
	}
	return payload
}

// applyEntry returns the result of each command, and the state after a hash entry.
func (applier *applier) applyEntry(entry *raftpb.Entry) ([][]byte, *capturedState) {
	payload := decodePayload(applier.group, entry)
	results := make([][]byte, len(payload.Commands))
	storedData, reference := applier.findStoredData(entry)
	applier.runExclusively(func() {
		applier.store.SetEntry(storedData, reference)
		for index, command := range payload.Commands {
			if results[index] = applier.machine.Apply(command); applier.isBarrier != nil && applier.isBarrier(command) {
				applier.archive.barrierIndex.Store(entry.GetIndex())
			}
		}
		applier.store.SetEntry(nil, valuestore.Reference{})
		applier.applyArchiveMark(entry.GetIndex(), payload)
		applier.applied = wire.GetPosition(entry)
	})
	if payload.RequestsHash {
		return results, applier.captureState(payload.HashStartKeys)
	}
	return results, nil
}

// findStoredData returns the data of entry and its reference, or nil if it is not in the value store.
func (applier *applier) findStoredData(entry *raftpb.Entry) ([]byte, valuestore.Reference) {
	if log := applier.storage.Log; log.IsSeparate(entry) {
		if reference, found := log.FindSeparateData(uint32(applier.group), entry.GetIndex()); found {
			return entry.GetData(), reference
		}
	}
	return nil, valuestore.Reference{}
}

// submitApply applies the entries of consecutive MsgStorageApply messages.
func (replica *Replica) submitApply(messages []*raftpb.Message) {
	var entries []*raftpb.Entry
	for _, message := range messages {
		entries = append(entries, message.GetEntries()...)
	}
	isLong := slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return len(entry.GetData()) >= minLongApplyBytes })
	if isLong && replica.isLeader() && replica.applier.onLongApply != nil {
		defer replica.applier.onLongApply()
	}
	outputs := make([]struct {
		results  [][]byte
		captured *capturedState
	}, len(entries))
	var bufferedBytes, spillableBytes uint64
	replica.submit(QueueApply, func() {
		for index, entry := range entries {
			outputs[index].results, outputs[index].captured = replica.applier.applyEntry(entry)
		}
		bufferedBytes, spillableBytes = replica.applier.store.GetBufferedBytes(), replica.applier.store.GetSpillableBytes()
	}, func() {
		replica.checkpointer.bufferedBytes, replica.checkpointer.spillableBytes = bufferedBytes, spillableBytes
		for index, entry := range entries {
			replica.applied = wire.GetPosition(entry)
			if entry.GetType() == raftpb.EntryConfChange {
				replica.applyMembershipChange(entry)
			}
			if captured := outputs[index].captured; captured != nil {
				replica.submitHash(entry.GetIndex(), captured)
			}
			replica.resolveProposals(replica.applied, outputs[index].results)
		}
		replica.releaseReads()
		// A new RawNode starts only when no task is pending, so this is the one
		// that committed the entries.
		if replica.node != nil {
			for _, message := range messages {
				requireSuccess(replica.node.Step(message.GetResponses()[0]))
			}
			replica.processReady()
		}
	})
}
