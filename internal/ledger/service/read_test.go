package service

import (
	"context"
	"sync/atomic"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestBatchedReadsFitOneResponse(t *testing.T) {
	const callCount = 100
	for _, testCase := range []struct {
		parameterCount int
		sizeBytes      uint64
		isBatched      bool
		isMetadataOnly bool
		expectedCount  int
	}{
		{parameterCount: 1_000_000, sizeBytes: 4_000_100, isBatched: true, expectedCount: 16},
		{parameterCount: 16, sizeBytes: 7_000_000, isBatched: true, expectedCount: 9},
		{parameterCount: 1_000_000, sizeBytes: 4_000_100, isBatched: true, isMetadataOnly: true, expectedCount: callCount},
		{parameterCount: 1_000_000, sizeBytes: 4_000_100, expectedCount: callCount},
	} {
		pool := &memoryPool{limitBytes: otherMemoryBytes}
		ctx := context.WithValue(t.Context(), memoryAccountKey{}, pool.openAccount("researcher"))
		if testCase.isBatched {
			ctx = context.WithValue(ctx, batchResponseBytesKey{}, new(atomic.Int64))
		}
		study := &studyDefinition{Spec: &studyspec.Spec{ParameterCount: testCase.parameterCount}}
		request := &pomonav1.GetModelRequest{MetadataOnly: testCase.isMetadataOnly}
		var modelCount int
		for range callCount {
			if err := study.acquireModelBytes(ctx, request, &pomonav1.ModelVersion{SizeBytes: testCase.sizeBytes}); err == nil {
				modelCount++
			} else if apierror.GetReason(err) != apierror.Unavailable {
				t.Fatalf("%+v: error is %v, expected reason %s", testCase, err, apierror.Unavailable)
			}
		}
		if modelCount != testCase.expectedCount {
			t.Errorf("%+v: %d calls may read the model", testCase, modelCount)
		}
	}
}
