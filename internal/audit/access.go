package audit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// AccessLedger is the part of the LedgerService client that [FetchAccessLog] calls.
type AccessLedger interface {
	Ledger
	GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error)
	ListAccessRecords(context.Context, *pomonav1.ListAccessRecordsRequest) (*pomonav1.ListAccessRecordsResponse, error)
}

// maxDisorderMs bounds how much older a decision group's record is than an earlier one. They are in order of sequence number,
// and each node draws those from a grant that lasts 10 s.
const maxDisorderMs = 15_000

// accessReader holds the unvisited records that were read of a group's access log, in order of time.
type accessReader struct {
	group      sharding.GroupID
	records    []*pomonav1.AccessRecord
	cursor     []byte
	endCursor  []byte
	isLastPage bool
}

// FetchAccessLog visits the access records of all groups, merged by time, with one
// page of each shard in memory, and about 30 s of each decision group. A nonempty token selects one patient's records. It
// stops within one page of each group's end at the start, however fast the log grows.
func FetchAccessLog(
	ctx context.Context, ledger AccessLedger, token []byte, visit func(*pomonav1.AccessRecord) error,
) error {
	counts, err := ledger.GetLayout(ctx, &pomonav1.GetLayoutRequest{})
	if err != nil {
		return err
	}
	// A node's layout can lack added decision groups. Group 0 knows of every group that had a record when its head was read.
	head, err := fetchHead(ctx, ledger, 0)
	if err != nil {
		return fmt.Errorf("read the count of decision groups: %w", err)
	}
	layout := sharding.Layout{ShardCount: int(counts.ShardCount), DecisionGroupCount: int(head.DecisionGroupCount)}
	var readers []*accessReader
	for _, group := range layout.ListGroups() {
		if group != sharding.Catalog {
			readers = append(readers, &accessReader{group: group})
		}
	}
	for {
		for _, reader := range readers {
			if err := reader.fetchRecords(ctx, ledger, token); err != nil {
				return fmt.Errorf("read the access log of %s: %w", reader.group, err)
			}
		}
		readers = slices.DeleteFunc(readers, func(reader *accessReader) bool { return len(reader.records) == 0 })
		if len(readers) == 0 {
			return nil
		}
		oldest := slices.MinFunc(readers, func(first, second *accessReader) int {
			return cmp.Compare(first.records[0].TimeUnixMs, second.records[0].TimeUnixMs)
		})
		if err := visit(oldest.records[0]); err != nil {
			return err
		}
		oldest.records = oldest.records[1:]
	}
}

// coversDisorder reports whether the reader has a record, and for a decision group one that is factor times maxDisorderMs later.
func (reader *accessReader) coversDisorder(factor int64) bool {
	return len(reader.records) > 0 && (reader.group.GetKind() != pomonav1.GroupKind_GROUP_KIND_DECISION ||
		reader.records[len(reader.records)-1].TimeUnixMs-reader.records[0].TimeUnixMs >= factor*maxDisorderMs)
}

// fetchRecords reads pages until no later one can have an older record than the reader's first, or its log ends.
func (reader *accessReader) fetchRecords(ctx context.Context, ledger AccessLedger, token []byte) error {
	if reader.isLastPage || reader.coversDisorder(1) {
		return nil
	}
	// Reading twice as far as needed lets many records share one sort.
	for !reader.coversDisorder(2) && !reader.isLastPage {
		page, err := ledger.ListAccessRecords(ctx, &pomonav1.ListAccessRecordsRequest{
			GroupKind:    reader.group.GetKind(),
			GroupIndex:   reader.group.GetIndex(),
			Cursor:       reader.cursor,
			PatientToken: token,
		})
		if err != nil {
			return err
		}
		if reader.cursor == nil {
			reader.endCursor = page.EndCursor
		}
		reader.records, reader.cursor = append(reader.records, page.Records...), page.NextCursor
		reader.isLastPage = len(reader.cursor) == 0 ||
			len(reader.endCursor) > 0 && bytes.Compare(reader.cursor, reader.endCursor) >= 0
	}
	slices.SortStableFunc(reader.records, func(first, second *pomonav1.AccessRecord) int {
		return cmp.Compare(first.TimeUnixMs, second.TimeUnixMs)
	})
	return nil
}

// AccessLine is one line of an exported access log.
type AccessLine struct {
	Time           string          `json:"time"`
	Kind           string          `json:"kind"`
	Actor          string          `json:"actor"`
	PatientIndexes []patient.Index `json:"patient_indexes"`
	// Hospital is set for an enrollment, and the fields after it for a direct transaction.
	Hospital                string          `json:"hospital,omitempty"`
	Key                     string          `json:"key,omitempty"`
	State                   string          `json:"state,omitempty"`
	UnchargedPatientIndexes []patient.Index `json:"uncharged_patient_indexes,omitempty"`
	EndActor                string          `json:"end_actor,omitempty"`
	EndTime                 string          `json:"end_time,omitempty"`
	IsSampled               bool            `json:"sampled,omitempty"`
	// These describe a correction of prior spend, with Rényi values.
	EntryID       string      `json:"entry_id,omitempty"`
	PreviousValue json.Number `json:"previous_value,omitempty"`
	Value         json.Number `json:"value,omitempty"`
}
