package decision

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/accesslog"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/replication/statestore/statestoretest"
)

func (group *testGroup) describeAccessLog() (lines []string, pageCount int) {
	for query := (&statev1.ListAccessRecords{}); pageCount == 0 || len(query.Cursor) > 0; pageCount++ {
		page := group.query(query).AccessRecords
		for _, record := range page.Records {
			lines = append(lines, fmt.Sprintf("%s,%s,%s,%s,%d", record.Transaction.GetTransaction().GetKey(), record.Actor,
				describeEnum(record.Transaction.State), record.EndActor, patient.OpenPackedSet(record.PatientSet).CountMembers()))
		}
		query.Cursor = page.NextCursor
	}
	return lines, pageCount
}

func TestAccessLogListsUndecidedAndExpiredTransactions(t *testing.T) {
	group := newTestGroup(t)
	_, commit := group.reserveAsActor("version-1", "")
	group.mustApply(commit)
	_, commit = group.reserveAsActor("upgraded", "")
	commit.Actor, commit.WallTimeUnixMs = "erin", 5
	group.mustApply(commit)
	group.reserveAsActor("abandoned", "dave")
	for _, state := range []string{"reserved", "expired"} {
		expected := []string{"upgraded,,committed,erin,2", "abandoned,dave," + state + ",,2"}
		if lines, _ := group.describeAccessLog(); !slices.Equal(lines, expected) {
			t.Errorf("access log is %q, expected %q", lines, expected)
		}
		group.mustApply(&statev1.AdvanceClock{NowMs: MaxTransactionTimeoutMs})
	}
}

func TestAccessLogPagesListEachTransactionOnce(t *testing.T) {
	group := newTestGroup(t)
	var expected []string
	for index := range accesslog.MaxSelectedCount + 2 {
		open, named := makeOpenTransaction(fmt.Sprint(index))
		open.Actor = "dave"
		group.openTransaction(open)
		line := fmt.Sprint(index, ",dave,open,,0")
		if index%2 == 0 {
			group.abortTransaction(&statev1.Abort{Subject: named, Actor: "dave", WallTimeUnixMs: 5})
			line = fmt.Sprint(index, ",dave,aborted,dave,0")
		}
		expected = append(expected, line)
	}
	if lines, pageCount := group.describeAccessLog(); !slices.Equal(lines, expected) || pageCount != 2 {
		t.Errorf("access log has %d records in %d pages, expected %d in order, in 2", len(lines), pageCount, len(expected))
	}
}

// BenchmarkDirectTransaction applies the three commands of a one-patient transaction.
func BenchmarkDirectTransaction(b *testing.B) {
	for _, variant := range []string{"plain", "salted", "salted_and_recorded"} {
		b.Run(variant, func(b *testing.B) {
			group := newTestGroup(b)
			if variant != "plain" {
				group.mustApply(makeSetSaltKey(1))
			}
			var commands [][]byte
			for index := range b.N {
				open, named := makeOpenTransaction(fmt.Sprint(index))
				open.RequestDigest, open.WallTimeUnixMs, open.Shards = make([]byte, 32), 1.8e12, []uint32{0}
				admit := &statev1.Admit{Subject: named, Admitted: []*statev1.ShardPatients{{PatientSet: makeSet(1)}}, Final: true}
				commit := &statev1.Commit{Subject: named, RequestDigest: open.RequestDigest}
				if variant == "salted_and_recorded" {
					open.Actor = "hospital/hospital-0/admin"
					commit.Actor, commit.WallTimeUnixMs = open.Actor, open.WallTimeUnixMs
				}
				for _, operation := range []proto.Message{open, admit, commit} {
					commands = append(commands, statestoretest.MarshalOperation(&statev1.DecisionCommand{}, operation))
				}
			}
			b.ResetTimer()
			for _, command := range commands {
				group.Apply(command)
				// No shard confirms the decisions, and a full queue would exclude the shard.
				group.queues[0] = shardQueue{}
			}
			b.StopTimer()
			b.ReportMetric(float64(countStoredBytes(group.store))/float64(b.N), "stored-B/op")
		})
	}
}

func countStoredBytes(store statestore.Reader) (byteCount int) {
	store.Scan(nil, nil, func(key, value []byte) bool {
		byteCount += len(key) + len(value)
		return true
	})
	return byteCount
}
