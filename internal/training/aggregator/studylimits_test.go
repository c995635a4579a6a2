package aggregator

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

func TestRoundIsReleasedAtEachLimitOfAStudy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", nil)
	// These names bring the specification within 3% of its limit.
	tensors := make([]model.Tensor, model.MaxTensorCount)
	for index := range tensors {
		tensors[index] = model.Tensor{Name: fmt.Sprintf("%0111d", index), Shape: slices.Repeat([]int{1}, model.MaxDimensionCount)}
	}
	tensors[len(tensors)-1].Name = strings.Repeat("z", model.MaxNameLength)
	for name, modify := range map[string]func(*pomonav1.StudySpec){
		strings.Repeat("n", 63): func(spec *pomonav1.StudySpec) {
			spec.RoundCount, spec.RetainedVersionCount = studyspec.MaxRoundCount, studyspec.MaxRetainedVersionCount
			spec.Period, spec.StartTime = durationpb.New(studyspec.MaxPeriod), timestamppb.Now()
			spec.UploadTimeout = durationpb.New(studyspec.MaxUploadTimeout)
		},
		"evaluation": func(spec *pomonav1.StudySpec) {
			spec.StartTime = timestamppb.New(time.Date(studyspec.MinStartYear, 1, 1, 0, 0, 0, 0, time.UTC))
			spec.ClientCount, spec.JoinTimeout = studyspec.MaxClientCount, durationpb.New(5*time.Second)
			spec.Evaluation = &pomonav1.EvaluationSpec{ScoreBinCount: evaluation.MaxScoreBinCount}
		},
		"cohort": func(spec *pomonav1.StudySpec) {
			spec.MaxCohortSize = uint64(sort.Search(quantization.MaxCohortSize, func(acceptedSize int) bool {
				_, err := quantization.DeriveParameters(quantization.Settings{
					ParameterCount: len(tensors), ClipNorm: spec.ClipNorm, NoiseMultiplier: spec.NoiseMultiplier,
					MaxCohortSize: acceptedSize + 1, MaxDropout: quantization.DefaultMaxDropout,
				}, len(threeHospitals), 1)
				return err != nil
			}))
			t.Logf("max_cohort_size is %d", spec.MaxCohortSize)
		},
	} {
		study := cluster.createStudyOfTensors(t, name, threeHospitals, tensors, modify)
		if byteCount := len(study.spec.Encoded); byteCount < studyspec.MaxEncodedBytes*97/100 {
			t.Errorf("the specification has %d bytes, expected nearly %d", byteCount, studyspec.MaxEncodedBytes)
		}
		_, survivors := study.runAttempt(nil)
		study.waitForRelease(survivors)
	}
}
