package budget

import (
	"bytes"
	"encoding/binary"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func makeRecordedEnrollment(patientCount int, caller *statev1.Caller) *statev1.Enroll {
	digests := make([]byte, patientCount*patient.DigestSize)
	for slot := range patientCount {
		binary.BigEndian.PutUint64(digests[slot*patient.DigestSize:], uint64(slot))
	}
	return &statev1.Enroll{Hospital: "north", Policy: &pomonav1.Policy{}, TokenDigests: digests, Caller: caller}
}

func TestRepeatedCommandsLeaveOneSmallAccessRecordEach(t *testing.T) {
	const patientCount, maxRecordBytes = 1 << 15, 64
	shard := testutil.Must(Open(0, statestore.MemoryStore{}))
	enroll := makeRecordedEnrollment(patientCount, &statev1.Caller{Actor: "dave"})
	for range 2 {
		shard.enrollPatients(enroll)
		for index := range int64(accesslog.MaxSelectedCount) {
			shard.recordStatementRead(&statev1.RecordStatementRead{
				TokenDigest: enroll.TokenDigests[:patient.DigestSize],
				Caller:      &statev1.Caller{Actor: "erin", TimeUnixNs: (index + 1) * nanosecondsPerMillisecond},
			})
		}
	}
	first := shard.listAccessRecords(&statev1.ListAccessRecords{}).AccessRecords
	last := shard.listAccessRecords(&statev1.ListAccessRecords{Cursor: first.NextCursor}).AccessRecords
	if len(first.Records) != accesslog.MaxSelectedCount || len(last.Records) != 1 || last.NextCursor != nil {
		t.Fatalf("pages have %d and %d records, expected a full page and 1", len(first.Records), len(last.Records))
	}
	expectedEnd := statestore.AppendIntegerKey(nil, accesslog.MaxSelectedCount*nanosecondsPerMillisecond+1)
	if !bytes.Equal(first.EndCursor, expectedEnd) {
		t.Errorf("end_cursor is %x, expected %x", first.EndCursor, expectedEnd)
	}
	for index, record := range append(first.Records, last.Records...) {
		if record.TimeUnixMs != int64(index) || proto.Size(record) > maxRecordBytes {
			t.Fatalf("record is %v, expected time_unix_ms %d and at most %d bytes", record, index, maxRecordBytes)
		}
	}
	if count := patient.OpenPackedSet(first.Records[0].PatientSet).CountMembers(); count != patientCount {
		t.Errorf("the enrollment's record has %d patients, expected %d", count, patientCount)
	}
}
