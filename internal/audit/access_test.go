package audit

import (
	"context"
	"errors"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// growingLedger has one shard, whose access log has 3 pages at first and gains one with each read.
type growingLedger struct{ pageCount byte }

func (*growingLedger) GetLayout(context.Context, *pomonav1.GetLayoutRequest) (*pomonav1.GetLayoutResponse, error) {
	return &pomonav1.GetLayoutResponse{ShardCount: 1}, nil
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
