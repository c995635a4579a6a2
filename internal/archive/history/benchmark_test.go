package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/replication/statestore"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// recordGenerator stands for a decision group of the consortium: 500 transactions a second from 60 hospitals, each on 8 of
// 14M patients. It answers the sealer's reads, which must be in order.
type recordGenerator struct {
	random         *rand.Rand
	previousSHA256 []byte
	// accessRecords start at the sequence number firstSequence, which is also their position.
	accessRecords [][]byte
	firstSequence uint64
}

func (generator *recordGenerator) readPage(_ context.Context, query *statev1.DecisionQuery) (*statev1.DecisionResult, error) {
	const shardCount, slotCount, patientCount = 16, 875_000, 8
	read, page, random := query.GetReadHistory(), &statev1.HistoryPage{}, generator.random
	if read.EndPosition == 0 {
		for offset := read.FirstSequence - generator.firstSequence; offset < uint64(len(generator.accessRecords)); offset++ {
			page.Sequences, page.AccessRecords = append(page.Sequences, generator.firstSequence+offset), append(page.AccessRecords, generator.accessRecords[offset])
		}
		// The next transaction has not been decided when the segment ends.
		page.Sequences = append(page.Sequences, generator.firstSequence+uint64(len(generator.accessRecords)))
		page.AccessRecords = append(page.AccessRecords, statestore.Marshal(&statev1.TransactionAccessRecord{HistoryPosition: 1 << 60}))
		return &statev1.DecisionResult{HistoryPage: page}, nil
	}
	generator.accessRecords, generator.firstSequence = nil, read.FirstPosition
	for position := read.FirstPosition; position < read.EndPosition; position++ {
		hospital, timeUnixMs := fmt.Sprint("hospital-", random.IntN(60)), 1.8e12+2*int64(position)+random.Int64N(20)
		key := makeUUIDv7(time.UnixMilli(timeUnixMs), 0)[:15] + uuid.NewString()[15:]
		digests, members := hashContent(fmt.Append(nil, position)), make([]patient.Index, patientCount)
		record := statestore.Marshal(&pomonav1.AuditRecord{
			Position: position, PreviousSha256: generator.previousSHA256, RequestDigest: digests[:16], CommitDigest: digests[16:],
			Outcome: &pomonav1.Outcome{
				Subject: &pomonav1.Outcome_Transaction{Transaction: &pomonav1.TransactionID{Hospital: hospital, Key: key}},
				State:   pomonav1.OutcomeState_OUTCOME_STATE_COMMITTED, OpenTimeUnixMs: timeUnixMs, CostUnits: []uint64{1e12, 4e12},
				NamedCount: patientCount, AdmittedCount: patientCount, ChargedCount: patientCount, ChargesSha256: hashContent(digests),
			},
		})
		for number := range members {
			members[number] = patient.MakeIndex(random.Uint32N(shardCount), random.Uint32N(slotCount))
		}
		slices.Sort(members)
		page.Records, generator.previousSHA256 = append(page.Records, record), hashContent(record)
		generator.accessRecords = append(generator.accessRecords, statestore.Marshal(&statev1.TransactionAccessRecord{
			HistoryPosition: position, Actor: "hospital/" + hospital + "/admin", EndTimeUnixMs: timeUnixMs + random.Int64N(50),
			AdmittedPatientSet: patient.AppendMembers(nil, slices.Compact(members)),
		}))
	}
	return &statev1.DecisionResult{HistoryPage: page}, nil
}

// BenchmarkSealedTree seals 2.1M transactions under one index of level 2, in memory. It then lists one patient's records.
func BenchmarkSealedTree(b *testing.B) {
	for b.Loop() {
		f, generator := newTwins(b, 1, 1, Window{RecordCount: 1 << 30}), &recordGenerator{random: rand.New(rand.NewPCG(1, 0))}
		f.sealer.Query = generator.readPage
		writer, state := &treeWriter{f.openStore(0), 1}, &statev1.HistoryPage{Sealed: &statev1.SealedHistory{}, FloorSequence: 1 << 60}
		for range fanOut {
			state.Sealed.Roots = append(state.Sealed.Roots, testutil.Must(f.sealer.sealRecords(b.Context(), writer, state, f.now)))
		}
		root := testutil.Must(writer.mergeIndexes(b.Context(), state.Sealed.Roots))
		b.ReportMetric(float64(root.SizeBytes)/float64(root.EndPosition), "B/transaction")

		search := &lookup{Reader: f.reader, store: f.openStore(0), sealed: &statev1.SealedHistory{Roots: []*statev1.HistoryObject{root}}}
		startTime, response := time.Now(), &pomonav1.ListAccessRecordsResponse{}
		const searchCount = 20
		for slot := range uint32(searchCount) {
			testutil.RequireNoError(b, search.listAccessRecords(b.Context(), &statev1.ListAccessRecords{PatientIndex: new(40_000 * slot)}, response))
		}
		b.ReportMetric(time.Since(startTime).Seconds()*1000/searchCount, "ms/search")
		b.ReportMetric(float64(len(response.Records))/searchCount, "records/search")
	}
}
