package approval

import (
	"sync"
)

// Counting a round takes four syncs, and all studies with one period start together. So the callers of one process share each
// turn at the lock, and their syncs overlap. One after another, 150 studies would use up their training time.

// roundBatcher is the part of a Store that collects the calls of UseRound.
type roundBatcher struct {
	// turnMutex is held by the caller that writes a batch.
	turnMutex sync.Mutex
	mutex     sync.Mutex // guards pendingByStudy
	// pendingByStudy is nil without a waiting call.
	pendingByStudy map[string][]*roundUse
}

type roundUse struct {
	hash  Hash
	round uint64
	// turnMutex guards these.
	isDone bool
	err    error
}

// UseRound durably counts round against the limit. The agent may train in the round only if it succeeds.
func (store *Store) UseRound(study string, hash Hash, round uint64) error {
	batcher, use := &store.batcher, &roundUse{hash: hash, round: round}
	batcher.mutex.Lock()
	if batcher.pendingByStudy == nil {
		batcher.pendingByStudy = map[string][]*roundUse{}
	}
	batcher.pendingByStudy[study] = append(batcher.pendingByStudy[study], use)
	batcher.mutex.Unlock()

	batcher.turnMutex.Lock()
	defer batcher.turnMutex.Unlock()
	if !use.isDone {
		store.writeBatch()
	}
	return use.err
}

// writeBatch completes every pending call. It requires turnMutex.
func (store *Store) writeBatch() {
	lock, lockErr := store.lockStore()
	if lockErr == nil {
		defer lock.Close()
	}
	store.batcher.mutex.Lock()
	batch := store.batcher.pendingByStudy
	store.batcher.pendingByStudy = nil
	store.batcher.mutex.Unlock()

	var writers sync.WaitGroup
	for study, uses := range batch {
		writers.Go(func() {
			for _, use := range uses {
				if use.isDone, use.err = true, lockErr; lockErr == nil {
					use.err = store.writeRoundUse(study, use)
				}
			}
		})
	}
	writers.Wait()
}

func (store *Store) writeRoundUse(study string, use *roundUse) error {
	record, err := store.countRound(study, use.hash, use.round)
	if err != nil {
		return err
	}
	return store.writeRecord(record)
}
