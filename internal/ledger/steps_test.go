package ledger_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/state/decision"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// steppedStudy is a study whose versions are released as steps of pure noise.
type steppedStudy struct {
	*fixture
	latest model.Version
	sum    quantization.Sum
}

func (f *fixture) startSteppedStudy(parameterCount int) *steppedStudy {
	request := newStudyRequest("study", parameterCount)
	request.Spec.RoundCount, request.Spec.NoiseMultiplier = 100, 1000
	f.startStudy(request)
	study := &steppedStudy{fixture: f, sum: quantization.Sum{Gradient: make([]float64, parameterCount)}}
	study.latest = model.Version{File: request.InitialWeights, Weights: testutil.Must(model.ViewSafetensors(request.InitialWeights))}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range study.sum.Gradient {
		study.sum.Gradient[index] = random.NormFloat64()
	}
	return study
}

// commitNextRound returns the round's release.
func (study *steppedStudy) commitNextRound(round uint64) *pomonav1.ReleaseModelRequest {
	attempt := study.openAttempt("study", round)
	study.reserveAttempt(attempt, study.indexes...)
	testutil.Must(study.aggregator.CommitAttempt(study.ctx, newCommitRequest(attempt, len(study.sum.Gradient))))
	baseHash := sha256.Sum256(study.latest.File)
	study.latest = testutil.Must(model.Optimizer{Algorithm: model.SGD, LearningRate: 1}.ComputeNextVersion(study.latest, study.sum, 1))
	hash := sha256.Sum256(study.latest.File)
	return &pomonav1.ReleaseModelRequest{
		Attempt: attempt, Step: study.latest.Step, BaseSha256: baseHash[:], WeightsSha256: hash[:], SumSha256: make([]byte, sha256.Size),
	}
}

func (study *steppedStudy) downloadInRanges(rangeBytes uint64) (file []byte) {
	for len(file) < len(study.latest.File) {
		request := &pomonav1.GetModelRequest{Study: "study", OffsetBytes: uint64(len(file)), MaxBytes: rangeBytes}
		file = append(file, testutil.Must(study.researcher.GetModel(study.ctx, request)).Weights...)
	}
	return file
}

func TestReleasedStepIsCheckedAndReadsAsAWholeFile(t *testing.T) {
	t.Parallel()
	study := startFixture(t, smallTopology).startSteppedStudy(decision.ChunkSize/4 + 100)
	testutil.Must(study.aggregator.ReleaseModel(study.ctx, study.commitNextRound(1)))
	release := study.commitNextRound(2)
	valid := release.Step
	otherModel := testutil.Must(model.New([]model.Tensor{{Name: "w", Shape: []int{5000}}}))
	for expectedText, step := range map[string][]byte{
		"corrupt step": valid[:len(valid)-1],
		"5000 values": testutil.Must(model.Optimizer{Algorithm: model.SGD, LearningRate: 1}.ComputeNextVersion(
			model.Version{Weights: otherModel, File: otherModel.EncodeSafetensors()}, quantization.Sum{Gradient: make([]float64, 5000)}, 1)).Step,
	} {
		release.Step = step
		checkError(t, getError(study.aggregator.ReleaseModel(study.ctx, release)), apierror.InvalidArgument, expectedText)
	}
	release.Step = valid
	for range 2 {
		testutil.Must(study.aggregator.ReleaseModel(study.ctx, release))
	}
	for _, rangeBytes := range []uint64{0, 300_001} {
		checkEqual(t, "weights are intact", bytes.Equal(study.downloadInRanges(rangeBytes), study.latest.File), true)
	}
	checkError(t, getError(study.researcher.GetModel(study.ctx, &pomonav1.GetModelRequest{Study: "study", SelectsStep: true})),
		apierror.PermissionDenied, "selects_step")
}

func BenchmarkDownloadVersion(b *testing.B) {
	for _, parameterCount := range []int{1_000_000, 8_000_000} {
		b.Run(fmt.Sprint("parameters=", parameterCount), func(b *testing.B) {
			study := startFixture(b, smallTopology).startSteppedStudy(parameterCount)
			for round := uint64(0); round <= decision.MaxStepCount; round++ {
				if round > 0 {
					testutil.Must(study.aggregator.ReleaseModel(study.ctx, study.commitNextRound(round)))
				}
				for _, rangeBytes := range []uint64{1 << 20, 4 << 20} {
					if round == 0 || round == decision.MaxStepCount {
						b.Run(fmt.Sprintf("steps=%d/range=%d", round, rangeBytes), func(b *testing.B) {
							for b.Loop() {
								study.downloadInRanges(rangeBytes)
							}
						})
					}
				}
			}
		})
	}
}
