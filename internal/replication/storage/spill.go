package storage

import "github.com/pomona-consortium/pomona/internal/replication/valuestore"

// A large value that a state machine sets, such as a round's statement record, would stay in memory until the next checkpoint
// wrote it to the value store. Spilling writes it earlier and leaves a reference, which the checkpoint then stores.
//
// StartSpill, WriteSpill and FinishSpill are called in that order, with no Freeze between them. Only WriteSpill does I/O, and
// it may run concurrently with any other call. The others are synchronized like Set.

// spill has the writes that are being spilled, and after WriteSpill a retained reference for each.
type spill struct {
	writes     []bufferedWrite
	references []valuestore.Reference
}

// GetSpillableBytes returns the size of the large values that the active buffer holds in memory.
func (store *BufferedStore) GetSpillableBytes() uint64 { return store.spillableBytes }

func (store *BufferedStore) isSpillable(write bufferedWrite) bool {
	return len(write.value) >= store.disk.engine.options.LargeValueBytes
}

// StartSpill selects the values that GetSpillableBytes counts.
func (store *BufferedStore) StartSpill() {
	store.spillable.Ascend(func(write bufferedWrite) bool {
		store.spill.writes = append(store.spill.writes, write)
		return true
	})
}

// WriteSpill makes the selected values durable.
func (store *BufferedStore) WriteSpill() {
	values := make([][]byte, len(store.spill.writes))
	for index, write := range store.spill.writes {
		values[index] = write.value
	}
	var err error
	store.spill.references, err = store.disk.engine.values.WriteWithPauses(values, store.disk.engine.newPauseFunc())
	requireSuccess(err)
}

// FinishSpill replaces each selected value by its reference, unless its key has been set or deleted since.
func (store *BufferedStore) FinishSpill() {
	for index, spilled := range store.spill.writes {
		reference := store.spill.references[index]
		if current, found := store.spillable.Get(spilled); found && isSameSlice(current.value, spilled.value) {
			store.put(bufferedWrite{key: spilled.key, reference: &reference})
		} else {
			store.disk.pins.release(reference)
		}
	}
	store.spill = spill{}
}

func isSameSlice(left, right []byte) bool { return len(left) == len(right) && &left[0] == &right[0] }
