package blobstore

import "sync"

// groupSyncer is group commit: the callers that arrive during one sync share the next.
type groupSyncer struct {
	syncFile func() error

	// mutex guards nextSync, which runs or awaits a sync that has not started. It is nil if nobody waits for one.
	mutex    sync.Mutex
	nextSync func() error

	// syncMutex is held during a sync, and guards err. An error is permanent,
	// because the kernel may have dropped the pages that it could not write.
	syncMutex sync.Mutex
	err       error
}

// waitForSync returns the result of a sync that started after the call.
func (syncer *groupSyncer) waitForSync() error {
	syncer.mutex.Lock()
	if syncer.nextSync == nil {
		syncer.nextSync = sync.OnceValue(syncer.runSync)
	}
	nextSync := syncer.nextSync
	syncer.mutex.Unlock()
	return nextSync()
}

func (syncer *groupSyncer) runSync() error {
	syncer.syncMutex.Lock()
	defer syncer.syncMutex.Unlock()
	syncer.mutex.Lock()
	syncer.nextSync = nil
	syncer.mutex.Unlock()
	if syncer.err == nil {
		syncer.err = syncer.syncFile()
	}
	return syncer.err
}
