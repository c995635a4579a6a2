package studyspec

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/privacy/accounting"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

// ThirdFormatVersion is the latest meaning of a specification's fields. Every process below version 5 refuses such a study.
const ThirdFormatVersion = 3

// ThirdFormatFields names what only a specification of ThirdFormatVersion may have.
const ThirdFormatFields = "description, data, code, statistics, min_client_count or over 8388608 parameters"

// Limits of a study.
const (
	MaxEncodedBytes   = 512 << 10
	MaxParameterCount = 1 << 25
	// MaxWeightsBytes holds MaxParameterCount float32 values and the largest header.
	MaxWeightsBytes = 4*MaxParameterCount + 8<<20 + 8
	// maxFirstFormatParameterCount is the limit of versions 3 and 4.
	maxFirstFormatParameterCount = 1 << 23
	// MinClientCount follows from the three hospitals that a round requires.
	MinClientCount          = 3
	MaxClientCount          = 20_000
	MaxRoundCount           = 1 << 40
	MaxRetainedVersionCount = 1000
	MaxPeriod               = 366 * 24 * time.Hour
	MaxUploadTimeout        = time.Hour
	// MinStartYear keeps the time since start_time within a time.Duration, which is 292 years.
	MinStartYear = 1900
)

// ValidateName checks a study's name. A valid name needs no escaping in a URL or a file name.
func ValidateName(name string) error { return identity.ValidateName("study name", name) }

// countParameters validates tensors, and returns the sum of their sizes.
func countParameters(tensors []*pomonav1.TensorSpec) (int, error) {
	parameterCount := 0
	modelTensors := make([]model.Tensor, len(tensors))
	for index, tensor := range tensors {
		if index > 0 && tensor.GetName() < tensors[index-1].GetName() {
			return 0, fmt.Errorf("tensors[%d].name is %.64q, expected ascending order of name", index, tensor.GetName())
		}
		if err := checkKnownFields("tensors", tensor); err != nil {
			return 0, err
		}
		modelTensors[index].Name = tensor.GetName()
		elementCount := 1
		for _, dimension := range tensor.GetShape() {
			if dimension < 1 || dimension > uint64(MaxParameterCount/elementCount) {
				return 0, fmt.Errorf("tensors[%d].shape has dimension %d, expected positive dimensions and at most %d elements",
					index, dimension, MaxParameterCount)
			}
			elementCount *= int(dimension)
			modelTensors[index].Shape = append(modelTensors[index].Shape, int(dimension))
		}
		parameterCount += elementCount
	}
	if parameterCount < 1 || parameterCount > MaxParameterCount {
		return 0, fmt.Errorf("tensors have %d parameters, expected 1 to %d", parameterCount, MaxParameterCount)
	}
	if err := model.CheckTensors(modelTensors); err != nil {
		return 0, fmt.Errorf("tensors: %w", err)
	}
	return parameterCount, nil
}

func (spec *Spec) validateFields() error {
	if version := spec.GetFormatVersion(); version > ThirdFormatVersion {
		return fmt.Errorf("format_version is %d, expected at most %d: upgrade this program", version, ThirdFormatVersion)
	} else if version < ThirdFormatVersion && hasThirdFormatFields(spec.StudySpec) {
		return fmt.Errorf("format_version is %d, expected %d with %s", version, ThirdFormatVersion, ThirdFormatFields)
	}
	if spec.IsStatistics() {
		if err := spec.parseStatistics(); err != nil {
			return err
		}
	}
	if length := len(spec.GetInitialWeightsSha256()); length != sha256.Size {
		return fmt.Errorf("initial_weights_sha256 has %d bytes, expected %d", length, sha256.Size)
	}
	if err := accounting.ValidateAllowanceShare(spec.GetMaxAllowanceShare()); err != nil {
		return err
	}
	err := cmp.Or(
		ValidateName(spec.GetName()),
		checkKnownFields("study specification", spec.StudySpec),
		checkKnownFields("optimizer", spec.GetOptimizer()),
		checkKnownFields("optimizer.sgd", spec.GetOptimizer().GetSgd()),
		checkKnownFields("optimizer.adam", spec.GetOptimizer().GetAdam()),
		checkRange("round_count", spec.GetRoundCount(), 1, MaxRoundCount),
		checkRange("max_cohort_size", spec.GetMaxCohortSize(), 1, quantization.MaxCohortSize),
		checkRange("client_count", spec.GetClientCount(), MinClientCount, MaxClientCount),
		checkRange("min_client_count", cmp.Or(spec.GetMinClientCount(), MinClientCount), MinClientCount, spec.GetClientCount()),
		checkRange("retained_version_count", spec.GetRetainedVersionCount(), 1, MaxRetainedVersionCount),
		accounting.ValidateSamplingRate(spec.GetSamplingRate()),
		spec.GetTrainingMechanism().Validate(),
		spec.GetModelOptimizer().Validate(),
		spec.validateSchedule(),
		validateDescription(spec.GetDescription()),
		spec.validateData(),
		spec.validateCode(),
		checkKnownFields("evaluation", spec.GetEvaluation()),
		evaluation.ValidateSpec(spec.StudySpec, spec.ParameterCount),
	)
	if err != nil || !evaluation.HasOwnSum(spec.StudySpec) {
		return err
	}
	for _, attribute := range spec.Evaluation.GroupBy {
		if err := checkKnownFields("evaluation.group_by", attribute); err != nil {
			return err
		}
	}
	if err := spec.GetEvaluationMechanism().Validate(); err != nil {
		return fmt.Errorf("the evaluation's sum has no encoding: %w", err)
	}
	return nil
}

// checkFeasible refuses a new study that could never finish. A stored one must still parse.
func (spec *Spec) checkFeasible() error {
	if startTime := spec.GetStartTime().AsTime(); startTime.Year() < MinStartYear {
		return fmt.Errorf("start_time is %s, expected the year %d or later", startTime.Format(time.RFC3339), MinStartYear)
	}
	if cohortSize := spec.GetMaxCohortSize(); cohortSize < MinClientCount {
		return fmt.Errorf("max_cohort_size is %d, expected at least %d: a round needs patients of that many hospitals", cohortSize, MinClientCount)
	}
	// No roster has more clients outside its largest hospital. Other errors may spare a smaller roster.
	_, err := quantization.DeriveParameters(spec.GetTrainingMechanism().Settings, int(spec.GetClientCount()), 1)
	if errors.Is(err, quantization.ErrTooFewSurvivors) {
		return fmt.Errorf("client_count is %d: %w", spec.GetClientCount(), err)
	}
	return nil
}

func (spec *Spec) validateSchedule() error {
	if startTime := spec.GetStartTime(); startTime != nil {
		if err := startTime.CheckValid(); err != nil {
			return fmt.Errorf("start_time: %w", err)
		}
	}
	return cmp.Or(
		checkDuration("period", spec.GetPeriod(), 0, MaxPeriod),
		checkDuration("join_timeout", spec.GetJoinTimeout(), time.Millisecond, MaxUploadTimeout),
		checkDuration("upload_timeout", spec.GetUploadTimeout(), spec.GetJoinTimeout().AsDuration()+time.Millisecond, MaxUploadTimeout),
	)
}

// checkKnownFields refuses a setting that this version would otherwise ignore.
func checkKnownFields(field string, message proto.Message) error {
	if length := len(message.ProtoReflect().GetUnknown()); length > 0 {
		return fmt.Errorf("%s has %d bytes of fields that this version does not define", field, length)
	}
	return nil
}

func checkDuration(field string, duration *durationpb.Duration, minValue, maxValue time.Duration) error {
	if duration != nil {
		if err := duration.CheckValid(); err != nil {
			return fmt.Errorf("%s: %w", field, err)
		}
	}
	return checkRange(field, duration.AsDuration(), minValue, maxValue)
}

func checkRange[Value cmp.Ordered](field string, value, minValue, maxValue Value) error {
	if value < minValue || value > maxValue {
		return fmt.Errorf("%s is %v, expected %v to %v", field, value, minValue, maxValue)
	}
	return nil
}
