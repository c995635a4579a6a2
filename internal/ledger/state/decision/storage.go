package decision

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/sequenceset"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The key space of a decision group, format version 1. Integers are big-endian.
// History records and chunks are read from the store when they are needed; the
// rest is also held in memory.
//
//	"#"                     DecisionGroupRecord
//	"#delegation", "#kept/" see delegation.go (cluster version 5)
//	"#lost/" digest         see lostkey.go (cluster version 5)
//	"#manifest"             see manifest.go (cluster version 3)
//	"#policies"             see policy.go (cluster version 3)
//	"#sealed"               SealedHistory (cluster version 4)
//	"#sealed/" study name   DroppedStudy (cluster version 4)
//	"t" subject key         TransactionRecord
//	"g" first sequence:8    SequenceGrant (cluster version 2)
//	"q" shard:1 position:7  QueuedDecisionRecord
//	"s" study name          StudyRecord
//	"l" incarnation:8       LeaseRecord
//	"b" blob ID:8           StagedBlobRecord
//	"c" blob ID:8 chunk:4   the chunk's bytes
//	"h" position:8          AuditRecord
//	"i" subject key         the key of the subject's latest AuditRecord
//	"k" digest:20           see droppedkey.go (cluster version 5)
//	"a" sequence:8          TransactionAccessRecord
//	"r" request ID:8 study  see request.go (cluster version 3)
//	"x" and "#changes"      see grant.go (cluster version 4)
const (
	formatVersion = 1

	headerKey          = "#"
	queuePrefix        = 'q'
	chunkPrefix        = 'c'
	historyPrefix      = 'h'
	subjectIndexPrefix = 'i'
	accessPrefix       = 'a'

	controlRequestPrefix = 'r'
)

var (
	transactionCodec = statestore.NewMessageCodec('t', statestore.AppendStringKey,
		func(row *statev1.TransactionRecord) string { return makeSubjectKey(row.Outcome) })
	grantCodec = statestore.NewMessageCodec('g', statestore.AppendIntegerKey, (*statev1.SequenceGrant).GetFirstSequence)
	studyCodec = statestore.NewMessageCodec('s', statestore.AppendStringKey,
		func(row *statev1.StudyRecord) string { return row.Definition.GetName() })
	leaseCodec = statestore.NewMessageCodec('l', statestore.AppendIntegerKey,
		func(row *statev1.LeaseRecord) uint64 { return row.Incarnation })
	stagedBlobCodec = statestore.NewMessageCodec('b', statestore.AppendIntegerKey,
		func(row *statev1.StagedBlobRecord) uint64 { return row.Blob.GetId() })
)

// Open loads the decision group with the given number from store, which is
// empty for a new group.
func Open(id uint32, store statestore.Store) (*Group, error) {
	group := &Group{id: id, store: store, undecided: map[uint64]struct{}{}, undecidedCountsByHospital: map[string]int{}}
	if err := group.loadState(); err != nil {
		return nil, fmt.Errorf("open decision group %d: %w", id, err)
	}
	return group, nil
}

func (group *Group) loadState() error {
	header := &statev1.DecisionGroupRecord{FormatVersion: formatVersion}
	if encoded, found := group.store.Get([]byte(headerKey)); found {
		if err := proto.Unmarshal(encoded, header); err != nil {
			return fmt.Errorf("decode the header: %w", err)
		}
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d, and this release reads %d", header.FormatVersion, formatVersion)
	}
	var tableErrors [6]error
	group.transactions, tableErrors[0] = statestore.OpenTable(group.store, transactionCodec)
	tableErrors[1] = group.loadQueues(header.Cursors)
	group.studies, tableErrors[2] = statestore.OpenTable(group.store, studyCodec)
	group.leases, tableErrors[3] = statestore.OpenTable(group.store, leaseCodec)
	group.stagedBlobs, tableErrors[4] = statestore.OpenTable(group.store, stagedBlobCodec)
	group.grants, tableErrors[5] = statestore.OpenTable(group.store, grantCodec)
	if err := errors.Join(
		errors.Join(tableErrors[:]...), group.loadRequiredPolicies(), group.loadSealedHistory(), group.loadDelegation(), group.loadLostKeys(),
	); err != nil {
		return err
	}

	for shard, durationMs := range header.StallDurationsMs {
		group.queues[uint8(shard)].stallDurationMs = durationMs
	}
	group.nowMs, group.salt = header.NowMs, header.Salt
	group.historyLength, group.historyHeadSHA256 = header.HistoryLength, header.HistoryHeadSha256
	group.recentSubjects.firstPosition = header.HistoryLength
	group.nextSequence, group.floorSequence = header.NextSequence, header.NextSequence
	for transaction := range group.transactions.IterateUnordered() {
		group.undecided[transaction.Reservation.GetSequence()] = struct{}{}
		group.addUndecidedCount(transaction.Outcome, 1)
	}
	for grant := range group.grants.IterateUnordered() {
		for sequence := range sequenceset.Iterate(grant.FirstSequence, grant.UnopenedBitmap) {
			group.undecided[sequence] = struct{}{}
		}
	}
	for sequence := range group.undecided {
		group.floorSequence = min(group.floorSequence, sequence)
	}
	return nil
}

func (group *Group) loadQueues(cursors []*statev1.ShardCursor) (err error) {
	for _, confirmed := range cursors {
		group.queues[uint8(confirmed.Shard)] = shardQueue{
			cursor:       confirmed.Cursor,
			storedCursor: confirmed.Cursor,
			storedEnd:    confirmed.Cursor,
		}
	}
	group.store.Scan([]byte{queuePrefix}, []byte{queuePrefix + 1}, func(key, encoded []byte) bool {
		var record statev1.QueuedDecisionRecord
		if proto.Unmarshal(encoded, &record) != nil || record.Decision == nil ||
			record.Position != group.queues[uint8(record.Shard)].getEnd() {
			err = fmt.Errorf("the queued decision at key %q is corrupt or out of sequence", key)
			return false
		}
		queue := &group.queues[uint8(record.Shard)]
		queue.addDecision(record.Decision)
		queue.storedEnd++
		return true
	})
	return err
}

func makeQueueKey(shard uint32, position uint64) []byte {
	return statestore.AppendIntegerKey([]byte{queuePrefix}, uint64(shard)<<56|position)
}

// flushQueue never encodes a decision that was queued and confirmed between two flushes.
func (group *Group) flushQueue(shard uint32) {
	queue := &group.queues[shard]
	for position := queue.storedCursor; position < min(queue.storedEnd, queue.cursor); position++ {
		group.store.Delete(makeQueueKey(shard, position))
	}
	for position := max(queue.storedEnd, queue.cursor); position < queue.getEnd(); position++ {
		record := &statev1.QueuedDecisionRecord{Shard: shard, Position: position, Decision: queue.decisions[position-queue.cursor]}
		group.store.Set(makeQueueKey(shard, position), statestore.Marshal(record))
	}
	queue.storedCursor, queue.storedEnd = queue.cursor, queue.getEnd()
}

// Flush writes the header, and the rows that changed since the previous flush.
func (group *Group) Flush() {
	header := &statev1.DecisionGroupRecord{
		FormatVersion:     formatVersion,
		NowMs:             group.nowMs,
		NextSequence:      group.nextSequence,
		Salt:              group.salt,
		HistoryLength:     group.historyLength,
		HistoryHeadSha256: group.historyHeadSHA256,
	}
	for shard := range group.queues {
		group.flushQueue(uint32(shard))
		if cursor := group.queues[shard].cursor; cursor > 0 {
			header.Cursors = append(header.Cursors, &statev1.ShardCursor{Shard: uint32(shard), Cursor: cursor})
		}
		if durationMs := group.queues[shard].stallDurationMs; durationMs > 0 {
			header.StallDurationsMs = append(header.StallDurationsMs, make([]uint64, shard+1-len(header.StallDurationsMs))...)
			header.StallDurationsMs[shard] = durationMs
		}
	}
	group.store.Set([]byte(headerKey), statestore.Marshal(header))
	group.transactions.Flush()
	group.grants.Flush()
	group.studies.Flush()
	group.leases.Flush()
	group.stagedBlobs.Flush()
}

// mustGet reads a key that the group's own state refers to.
func (group *Group) mustGet(key []byte) []byte {
	value, found := group.store.Get(key)
	if !found {
		panic(fmt.Sprintf("decision group %d: the store has lost key %q", group.id, key))
	}
	return value
}
