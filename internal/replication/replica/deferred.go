package replica

import "go.etcd.io/raft/v3/raftpb"

// deferredApply collects a busy follower's committed entries, so that it applies them once a tick.
//
// No caller waits for a follower's state machine. Applied one at a time, between other groups' work, a small
// command finds neither its code nor its data in the processor's caches, and takes about three times as long.
// The first entries after a quiet tick are not deferred, and neither is a large amount or a membership change.
type deferredApply struct {
	// messages has the MsgStorageApply messages that are not yet submitted, and dataBytes their entries' size.
	messages  []*raftpb.Message
	dataBytes uint64
	// isBusy is set if entries were submitted at or since the last tick.
	isBusy bool
}

// deferredSizeDivisor bounds the deferred entries to a fraction of MessageBytes, far below the amount at which
// Raft stops delivering committed entries.
const deferredSizeDivisor = 8

// queueApply handles a MsgStorageApply.
func (replica *Replica) queueApply(message *raftpb.Message) {
	deferred := &replica.deferredApply
	deferred.messages = append(deferred.messages, message)
	isUrgent := replica.isLeader() || !deferred.isBusy
	for _, entry := range message.GetEntries() {
		deferred.dataBytes += uint64(len(entry.GetData()))
		isUrgent = isUrgent || entry.GetType() != raftpb.EntryNormal
	}
	if isUrgent || deferred.dataBytes >= replica.limits.MessageBytes/deferredSizeDivisor {
		replica.submitDeferredApply()
	}
}

func (replica *Replica) submitDeferredApply() {
	messages := replica.deferredApply.messages
	if replica.deferredApply = (deferredApply{isBusy: len(messages) > 0}); len(messages) > 0 {
		replica.submitApply(messages)
	}
}
