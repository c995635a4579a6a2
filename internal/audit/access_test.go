package audit

import (
	"context"
	"errors"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// growingLedger has one shard, whose access log has 3 pages at first and gains one with each read.
type growingLedger struct{ pageCount byte }

func (*growingLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: 1}, nil
}

func (*growingLedger) ListAuditRecords(context.Context, *pomonav1.ListAuditRecordsRequest) (*pomonav1.ListAuditRecordsResponse, error) {
	return &pomonav1.ListAuditRecordsResponse{Head: &pomonav1.AuditHead{}}, nil
}

func (ledger *growingLedger) ListAccessRecords(
	_ context.Context, request *pomonav1.ListAccessRecordsRequest,
) (*pomonav1.ListAccessRecordsResponse, error) {
	if ledger.pageCount++; ledger.pageCount > 100 {
		return nil, errors.New("more than 100 pages were read")
	}
	page := &pomonav1.ListAccessRecordsResponse{Records: []*pomonav1.AccessRecord{{}}, NextCursor: []byte{ledger.pageCount}}
	if len(request.Cursor) == 0 {
		page.EndCursor = []byte{3}
	}
	return page, nil
}

func TestFetchOfGrowingAccessLogEnds(t *testing.T) {
	recordCount := 0
	countRecord := func(*pomonav1.AccessRecord) error { recordCount++; return nil }
	if err := FetchAccessLog(t.Context(), &growingLedger{}, nil, countRecord); err != nil || recordCount != 3 {
		t.Errorf("visited %d records with error %v, expected 3 and nil", recordCount, err)
	}
}

// staleLedger has 4 decision groups with one access record each. Its node's placement still has 2.
type staleLedger struct{}

func (staleLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{DecisionGroupCount: 2}, nil
}

func (staleLedger) ListAuditRecords(context.Context, *pomonav1.ListAuditRecordsRequest) (*pomonav1.ListAuditRecordsResponse, error) {
	return &pomonav1.ListAuditRecordsResponse{Head: &pomonav1.AuditHead{DecisionGroupCount: 4}}, nil
}

func (staleLedger) ListAccessRecords(context.Context, *pomonav1.ListAccessRecordsRequest) (*pomonav1.ListAccessRecordsResponse, error) {
	return &pomonav1.ListAccessRecordsResponse{Records: []*pomonav1.AccessRecord{{}}}, nil
}

func TestAccessLogIncludesGroupsThatTheNodeLacks(t *testing.T) {
	recordCount := 0
	countRecord := func(*pomonav1.AccessRecord) error { recordCount++; return nil }
	if err := FetchAccessLog(t.Context(), staleLedger{}, nil, countRecord); err != nil || recordCount != 4 {
		t.Errorf("visited %d records with error %v, expected 4 and nil", recordCount, err)
	}
}

// disorderedLedger has one decision group, whose two nodes each draw 5 s of sequence numbers at a time. A page has one record.
type disorderedLedger struct{}

func (disorderedLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{}, nil
}

func (disorderedLedger) ListAuditRecords(context.Context, *pomonav1.ListAuditRecordsRequest) (*pomonav1.ListAuditRecordsResponse, error) {
	return &pomonav1.ListAuditRecordsResponse{Head: &pomonav1.AuditHead{DecisionGroupCount: 1}}, nil
}

func (disorderedLedger) ListAccessRecords(_ context.Context, request *pomonav1.ListAccessRecordsRequest) (*pomonav1.ListAccessRecordsResponse, error) {
	sequence := int64(len(request.Cursor))
	page := &pomonav1.ListAccessRecordsResponse{Records: []*pomonav1.AccessRecord{{TimeUnixMs: sequence/10*5000 + sequence%5*1000 + sequence/5%2}}}
	if sequence < 199 {
		page.NextCursor = make([]byte, sequence+1)
	}
	return page, nil
}

func TestAccessLogIsInOrderOfTime(t *testing.T) {
	var times []int64
	err := FetchAccessLog(t.Context(), disorderedLedger{}, nil, func(record *pomonav1.AccessRecord) error {
		times = append(times, record.TimeUnixMs)
		return nil
	})
	if err != nil || len(times) != 200 || !slices.IsSorted(times) {
		t.Errorf("the times are %v and the error %v, expected 200 in ascending order", times, err)
	}
}
