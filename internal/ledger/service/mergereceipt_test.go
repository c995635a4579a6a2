package service

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
)

func TestNodesMergeReceiptRecordsAnUnboundedOverlap(t *testing.T) {
	for _, isUnbounded := range []bool{false, true} {
		response := &pomonav1.MergePatientsResponse{
			Finished: true, Budget: &pomonav1.GetBudgetResponse{Merge: &pomonav1.MergeSummary{OverlapUnbounded: isUnbounded}},
		}
		content, _ := buildReceipt(&pomonav1.MergePatientsRequest{}, response, nil, identity.Principal{}, nil)
		if content.Details.IsOverlapUnbounded != isUnbounded {
			t.Errorf("details are %+v, expected IsOverlapUnbounded %v", content.Details, isUnbounded)
		}
	}
}
