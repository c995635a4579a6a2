package client_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster testCluster) testModelRanges(t *testing.T) {
	for name, weightCount := range map[string]int{"one-chunk": 1000, "three-chunks": 600_000, "staged": 2_400_000} {
		values := make([]float32, weightCount)
		for index := range values {
			values[index] = float32(index)
		}
		model := testutil.Must(client.NewModel([]client.Tensor{{Name: "weight", Shape: []int{weightCount}, Values: values}}))
		testutil.Must(cluster.operator.SubmitStudy(t.Context(), &pomonav1.StudySpec{
			Name: name, RoundCount: 1, ClipNorm: 1, NoiseMultiplier: 2, SamplingRate: 1, MaxAllowanceShare: 1,
			MaxCohortSize: 100, ClientCount: hospitalCount, Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1},
			JoinTimeout: durationpb.New(time.Second), UploadTimeout: durationpb.New(2 * time.Second),
		}, model))
		file := model.EncodeSafetensors()
		weights := testutil.Must(cluster.operator.DownloadModel(t.Context(), name, nil)).Weights
		if !bytes.Equal(weights, file) {
			t.Errorf("%s: downloaded %d bytes, expected the submitted %d", name, len(weights), len(file))
		}

		size := uint64(len(file))
		for _, testCase := range []struct{ offsetBytes, maxBytes, expectedEnd uint64 }{
			{0, 0, size}, {0, 1, 1}, {size / 3, 0, size}, {size / 4, size / 2, size/4 + size/2},
			{size - 1, math.MaxUint64, size}, {size, 5, size},
		} {
			request := &pomonav1.GetModelRequest{Study: name, OffsetBytes: testCase.offsetBytes, MaxBytes: testCase.maxBytes}
			weights := testutil.Must(cluster.operator.GetModel(t.Context(), request)).Weights
			if !bytes.Equal(weights, file[testCase.offsetBytes:testCase.expectedEnd]) {
				t.Errorf("%s: range %+v has %d bytes that differ from the file's", name, testCase, len(weights))
			}
		}
		_, err := cluster.operator.GetModel(t.Context(), &pomonav1.GetModelRequest{Study: name, OffsetBytes: size + 1})
		expectReason(t, err, pomonav1.ErrorReason_ERROR_REASON_INVALID_ARGUMENT)
	}
}
