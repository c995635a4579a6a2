package budget

import (
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
)

// The shard's access log is only in the store. The command that performs an action
// also writes its record, so neither is durable without the other. The key depends
// only on the record, so a command that is applied twice leaves one record.
//
//	"a" time in Unix nanoseconds:8 prefix of the value's SHA-256:16   AccessRecord
const (
	accessPrefix   = 'a'
	accessHashSize = 16

	nanosecondsPerMillisecond = 1_000_000
)

// recordAccess completes and stores record. It does nothing for a nil caller, which
// the commands of cluster version 1 have.
func (shard *Shard) recordAccess(caller *statev1.Caller, record *pomonav1.AccessRecord, indexes ...patient.Index) {
	if caller == nil {
		return
	}
	patients := patient.NewSet(indexes...)
	// New patients have consecutive slots, so an enrollment of any size can be one run.
	patients.RunOptimize()
	record.PatientSet = patient.EncodeSet(patients)
	record.Actor, record.TimeUnixMs = caller.Actor, caller.TimeUnixNs/nanosecondsPerMillisecond
	encoded := statestore.Marshal(record)
	hash := sha256.Sum256(encoded)
	key := statestore.AppendIntegerKey([]byte{accessPrefix}, uint64(caller.TimeUnixNs))
	shard.store.Set(append(key, hash[:accessHashSize]...), encoded)
}

func (shard *Shard) recordStatementRead(command *statev1.RecordStatementRead) *statev1.ShardResult {
	index, answer := shard.findOnePatient(command.TokenDigest, command.Hospital)
	if command.Person != nil {
		index, answer = shard.findPerson(command.Person)
	}
	if answer != nil {
		return answer
	}
	record := &pomonav1.AccessRecord{Kind: pomonav1.AccessKind_ACCESS_KIND_STATEMENT_READ}
	shard.recordAccess(command.Caller, record, index)
	return &statev1.ShardResult{KeptDigests: shard.readKeptDigest(index)}
}

// listAccessRecords uses a record's key, without accessPrefix, as the cursor.
func (shard *Shard) listAccessRecords(query *statev1.ListAccessRecords) *statev1.ShardResult {
	page := accesslog.Page{Query: query}
	firstKey := append([]byte{accessPrefix}, query.Cursor...)
	shard.store.Scan(firstKey, []byte{accessPrefix + 1}, func(key, encoded []byte) bool {
		if page.IsFull() {
			page.Response.NextCursor = key[1:]
			return false
		}
		record := new(pomonav1.AccessRecord)
		if err := proto.Unmarshal(encoded, record); err != nil {
			panic(fmt.Sprintf("budget shard %d: an access record is corrupt: %v", shard.id, err))
		}
		if page.SelectRecord(record.PatientSet) {
			page.Response.Records = append(page.Response.Records, record)
		}
		return true
	})
	if len(query.Cursor) == 0 && page.Response.NextCursor != nil {
		page.Response.EndCursor = statestore.AppendIntegerKey(nil, shard.findLastAccessTime()+1)
	}
	return &statev1.ShardResult{AccessRecords: &page.Response}
}

// findLastAccessTime returns the time in the last key. It bisects, because the store scans only forwards.
func (shard *Shard) findLastAccessTime() (timeUnixNs uint64) {
	for bit := uint64(1) << 62; bit > 0; bit >>= 1 {
		firstKey := statestore.AppendIntegerKey([]byte{accessPrefix}, timeUnixNs|bit)
		shard.store.Scan(firstKey, []byte{accessPrefix + 1}, func(_, _ []byte) bool {
			timeUnixNs |= bit
			return false
		})
	}
	return timeUnixNs
}
