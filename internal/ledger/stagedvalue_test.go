package ledger_test

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/ledgerclient"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

const chunkBytes = ledgerclient.ChunkBytes

// stageWeights has the researcher stage file, except for the part at omittedOffset, and returns request with the rest.
func (f *fixture) stageWeights(request *pomonav1.CreateStudyRequest, file []byte, omittedOffset uint64) *pomonav1.CreateStudyRequest {
	prefix := testutil.Must(ledgerclient.StageValues(f.ctx, func(ctx context.Context, part *pomonav1.ValuePart) error {
		if part.OffsetBytes == omittedOffset {
			return nil
		}
		return getError(f.researcher.StageInitialWeights(ctx, &pomonav1.StageInitialWeightsRequest{Study: request.Spec.Name, Part: part}))
	}, file))[0]
	return &pomonav1.CreateStudyRequest{Spec: request.Spec, StagedInitialWeights: prefix, InitialWeights: file[prefix.SizeBytes:]}
}

func TestStagedWeightsAreCheckedAsAWhole(t *testing.T) {
	t.Parallel()
	const noOffset = math.MaxUint64
	f, request := startFixture(t, smallTopology), newStudyRequest("study", chunkBytes)
	file := request.InitialWeights
	replaceValue := func(value string) []byte {
		changed := slices.Clone(file)
		copy(changed[len(file)-2*chunkBytes:], value)
		return changed
	}
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, f.stageWeights(request, file, 2*chunkBytes))), apierror.Stale, "was not sent")
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, f.stageWeights(request, replaceValue("\x00\x00\xc0\x7f"), noOffset))),
		apierror.InvalidArgument, "NaN at index 524288")
	checkError(t, getError(f.researcher.CreateStudy(f.ctx, f.stageWeights(request, replaceValue("\x01"), noOffset))),
		apierror.InvalidArgument, "initial_weights_sha256")
	staged := f.stageWeights(request, file, noOffset)
	// Another caller's ID names another blob.
	checkError(t, getError(f.operator.CreateStudy(f.ctx, staged)), apierror.Stale, "was not sent")
	for range 2 {
		testutil.Must(f.researcher.CreateStudy(f.ctx, staged))
	}
	weights := testutil.Must(f.researcher.GetModel(f.ctx, &pomonav1.GetModelRequest{Study: "study"})).Weights
	checkEqual(t, "weights are intact", bytes.Equal(weights, file), true)

	data := make([]byte, chunkBytes)
	for _, testCase := range []struct {
		expectedText string
		part         *pomonav1.ValuePart
	}{
		{"part.data has 0 bytes", nil},
		{"part.data has 5 bytes", &pomonav1.ValuePart{SizeBytes: 2 * chunkBytes, Data: data[:5]}},
		{"part.size_bytes", &pomonav1.ValuePart{SizeBytes: studyspec.MaxWeightsBytes + 1, Data: data}},
		{"part.offset_bytes is 1,", &pomonav1.ValuePart{SizeBytes: 3 * chunkBytes, OffsetBytes: 1, Data: data}},
		{"part.offset_bytes is 0,", &pomonav1.ValuePart{SizeBytes: chunkBytes, Data: data}},
		{"part.offset_bytes", &pomonav1.ValuePart{SizeBytes: 3 * chunkBytes, OffsetBytes: math.MaxUint64 - chunkBytes + 1, Data: data}},
	} {
		_, err := f.researcher.StageInitialWeights(f.ctx, &pomonav1.StageInitialWeightsRequest{Study: "other", Part: testCase.part})
		checkError(t, err, apierror.InvalidArgument, testCase.expectedText)
	}
}

func TestReleaseWithoutAStagedPartReleasesNothing(t *testing.T) {
	t.Parallel()
	study := startFixture(t, smallTopology).startSteppedStudy(5000)
	release := study.commitNextRound(1)
	release.OptimizerState, release.StagedOptimizerState = []byte("end"), &pomonav1.StagedPrefix{Id: 7, SizeBytes: 2 * chunkBytes}
	state := append(bytes.Repeat([]byte{1, 2, 3, 4}, chunkBytes/2), release.OptimizerState...)
	for _, offsetBytes := range []uint64{chunkBytes, 0} {
		checkError(t, getError(study.aggregator.ReleaseModel(study.ctx, release)), apierror.Stale, "was not sent")
		testutil.Must(study.aggregator.StageRoundValue(study.ctx, &pomonav1.StageRoundValueRequest{
			Attempt: release.Attempt, IsModel: true,
			Part: &pomonav1.ValuePart{Id: 7, SizeBytes: uint64(len(state)), OffsetBytes: offsetBytes, Data: state[offsetBytes:][:chunkBytes]},
		}))
	}
	testutil.Must(study.aggregator.ReleaseModel(study.ctx, release))
	latest := testutil.Must(study.aggregator.GetModel(study.ctx, &pomonav1.GetModelRequest{Study: "study", IncludeOptimizerState: true}))
	checkEqual(t, "the optimizer state is intact", bytes.Equal(latest.OptimizerState, state), true)
}
