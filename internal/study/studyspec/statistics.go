package studyspec

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"sync"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// A statistics study has no model. Its specification names a placeholder with one weight, which every version repeats, so
// that its rounds are opened, charged, released and restored by the same code as all others.

// GetPlaceholderModel returns the initial model of every statistics study.
var GetPlaceholderModel = sync.OnceValue(func() *model.Model {
	placeholder, err := model.New([]model.Tensor{{Name: "none", Shape: []int{1}}})
	if err != nil {
		panic(err)
	}
	return placeholder
})

// IsStatistics reports whether the study's rounds sum statistics, which the agents compute without a program.
func (spec *Spec) IsStatistics() bool { return len(spec.GetStatistics()) > 0 }

// newStatisticsConstants returns the fields that are the same in every statistics study.
func newStatisticsConstants() *pomonav1.StudySpec {
	hash := sha256.Sum256(GetPlaceholderModel().EncodeSafetensors())
	return &pomonav1.StudySpec{
		Tensors: ListTensors(GetPlaceholderModel()), InitialWeightsSha256: hash[:], ClipNorm: noisedsum.ClipNorm, SamplingRate: 1,
		Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Algorithm: &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}}},
	}
}

// applyStatisticsDefaults precedes the defaults of training. By default a round waits for every client, because a count that
// lacks a hospital looks like any other. No noise is then needed for dropouts.
func applyStatisticsDefaults(spec *pomonav1.StudySpec) {
	constants := newStatisticsConstants()
	if len(spec.Tensors) == 0 && len(spec.InitialWeightsSha256) == 0 {
		spec.Tensors, spec.InitialWeightsSha256 = constants.Tensors, constants.InitialWeightsSha256
	}
	spec.ClipNorm, spec.Optimizer = cmp.Or(spec.ClipNorm, constants.ClipNorm), cmp.Or(spec.Optimizer, constants.Optimizer)
	spec.RoundCount = cmp.Or(spec.RoundCount, 1)
	if spec.MinClientCount = cmp.Or(spec.MinClientCount, spec.ClientCount); spec.MinClientCount == spec.ClientCount {
		spec.MaxDropout = cmp.Or(spec.MaxDropout, new(0.0))
	}
	statistics.ApplyDefaults(spec.Statistics)
}

// parseStatistics validates the statistics, and sets StatisticsLayout.
func (spec *Spec) parseStatistics() error {
	constants := newStatisticsConstants()
	switch {
	case spec.GetData() == nil:
		return errors.New("statistics need [data], with the name of the hospitals' table")
	case !bytes.Equal(spec.InitialWeightsSha256, constants.InitialWeightsSha256) || spec.ClipNorm != constants.ClipNorm ||
		spec.SamplingRate != constants.SamplingRate || !proto.Equal(spec.Optimizer, constants.Optimizer) || spec.Evaluation != nil || spec.Code != nil:
		return errors.New("a study with statistics takes no initial weights, clip_norm, sampling_rate, optimizer, evaluation or code")
	}
	for _, settings := range spec.Statistics {
		err := checkKnownFields("statistics", settings)
		for _, column := range settings.Columns {
			err = cmp.Or(err, checkKnownFields("statistics.columns", column))
		}
		for _, attribute := range settings.GroupBy {
			err = cmp.Or(err, checkKnownFields("statistics.group_by", attribute))
		}
		if err != nil {
			return err
		}
	}
	if err := statistics.ValidateSpec(spec.StudySpec); err != nil {
		return err
	}
	spec.StatisticsLayout = statistics.NewLayout(spec.StudySpec)
	return nil
}
