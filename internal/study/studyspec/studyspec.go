// Package studyspec completes, validates, serializes and parses the immutable
// definition of a study. It reads no clock, file or socket.
//
// The ledger calls [New] once and stores [Spec.Encoded]. Every other party calls
// [Parse] on those bytes, so all of them agree on [Spec.Hash].
package studyspec

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

// Defaults of the fields that are zero or unset.
const (
	DefaultRetainedVersionCount = 3
	// DefaultMaxAllowanceShare keeps one study from draining the patients whom all studies need.
	DefaultMaxAllowanceShare = 0.1
	// DefaultJoinTimeout and DefaultUploadTimeout apply to a study without a
	// period. With one, the defaults are a tenth and six tenths of it.
	DefaultJoinTimeout   = 3 * time.Second
	DefaultUploadTimeout = 18 * time.Second
)

// Spec is a valid study definition. It must not be modified.
type Spec struct {
	*pomonav1.StudySpec

	// Encoded is the serialization that the ledger stores, and Hash its SHA-256.
	Encoded        []byte
	Hash           [sha256.Size]byte
	ParameterCount int
	// StatisticsLayout is nil unless IsStatistics is true.
	StatisticsLayout *statistics.Layout
}

// New applies the defaults to a copy of message, and validates and serializes it.
func New(message *pomonav1.StudySpec) (*Spec, error) {
	message = ApplyDefaults(message)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil, fmt.Errorf("serialize study specification: %w", err)
	}
	spec, err := Parse(encoded)
	if err != nil {
		return nil, err
	}
	if err := spec.checkFeasible(); err != nil {
		return nil, err
	}
	return spec, nil
}

// Parse decodes and validates a stored specification, and retains encoded. It
// applies no defaults.
func Parse(encoded []byte) (*Spec, error) {
	if len(encoded) > MaxEncodedBytes {
		return nil, fmt.Errorf("study specification has %d bytes, expected at most %d", len(encoded), MaxEncodedBytes)
	}
	spec := &Spec{StudySpec: &pomonav1.StudySpec{}, Encoded: encoded, Hash: sha256.Sum256(encoded)}
	err := proto.Unmarshal(encoded, spec.StudySpec)
	if err != nil {
		return nil, fmt.Errorf("parse study specification: %w", err)
	}
	if spec.ParameterCount, err = countParameters(spec.GetTensors()); err != nil {
		return nil, err
	}
	if err := spec.validateFields(); err != nil {
		return nil, err
	}
	return spec, nil
}

// ApplyDefaults returns a copy of message with its tensors in order of name, and
// a default in each zero or unset field that has one.
func ApplyDefaults(message *pomonav1.StudySpec) *pomonav1.StudySpec {
	spec := &pomonav1.StudySpec{}
	proto.Merge(spec, message)
	slices.SortStableFunc(spec.Tensors, func(a, b *pomonav1.TensorSpec) int { return cmp.Compare(a.GetName(), b.GetName()) })
	// Format 3 only adds fields to format 2, which a caller selects for an evaluation.
	if hasThirdFormatFields(spec) && (spec.FormatVersion == 0 || spec.FormatVersion == evaluation.FormatVersion) {
		spec.FormatVersion = ThirdFormatVersion
	}
	if len(spec.Statistics) > 0 {
		applyStatisticsDefaults(spec)
	}
	if spec.Data != nil {
		applyDataDefaults(spec)
	}
	spec.SamplingRate = cmp.Or(spec.SamplingRate, 1)
	spec.MaxDropout = cmp.Or(spec.MaxDropout, new(quantization.DefaultMaxDropout))
	spec.MaxAllowanceShare = cmp.Or(spec.MaxAllowanceShare, DefaultMaxAllowanceShare)
	spec.RetainedVersionCount = cmp.Or(spec.RetainedVersionCount, DefaultRetainedVersionCount)

	joinTimeout, uploadTimeout := DefaultJoinTimeout, DefaultUploadTimeout
	if period := spec.GetPeriod().AsDuration(); period > 0 {
		uploadTimeout = min(period/10*6, MaxUploadTimeout)
		joinTimeout = uploadTimeout / 6
	}
	spec.JoinTimeout = cmp.Or(spec.JoinTimeout, durationpb.New(joinTimeout))
	spec.UploadTimeout = cmp.Or(spec.UploadTimeout, durationpb.New(uploadTimeout))

	spec.Optimizer = cmp.Or(spec.Optimizer, &pomonav1.OptimizerSpec{})
	if spec.Optimizer.Algorithm == nil {
		spec.Optimizer.Algorithm = &pomonav1.OptimizerSpec_Sgd{Sgd: &pomonav1.SGDSpec{}}
	}
	if adam := spec.Optimizer.GetAdam(); adam != nil {
		adam.Beta1 = cmp.Or(adam.Beta1, new(model.DefaultBeta1))
		adam.Beta2 = cmp.Or(adam.Beta2, new(model.DefaultBeta2))
		adam.Epsilon = cmp.Or(adam.Epsilon, model.DefaultEpsilon)
	}
	if spec.Evaluation != nil {
		// Parse reports invalid tensors.
		parameterCount, _ := countParameters(spec.Tensors)
		evaluation.ApplyDefaults(spec, parameterCount)
	}
	return spec
}

// hasThirdFormatFields reports whether spec has a field that format_version 2 lacks.
func hasThirdFormatFields(spec *pomonav1.StudySpec) bool {
	return spec.Description != "" || spec.Data != nil || spec.Code != nil || len(spec.Statistics) > 0 || spec.MinClientCount != 0 ||
		hasLargeModel(spec)
}

func hasLargeModel(spec *pomonav1.StudySpec) bool {
	// Parse reports invalid tensors.
	parameterCount, _ := countParameters(spec.Tensors)
	return parameterCount > maxFirstFormatParameterCount
}

// RemoveLaterFormatFields makes spec one of formatVersion, which is 1 or 2. It then has another meaning, and another hash.
func RemoveLaterFormatFields(spec *pomonav1.StudySpec, formatVersion uint32) {
	spec.FormatVersion, spec.Description, spec.Data, spec.Code, spec.Statistics, spec.MinClientCount = formatVersion, "", nil, nil, nil, 0
	if formatVersion < evaluation.FormatVersion {
		spec.FormatVersion, spec.Evaluation = 0, nil
	}
	if hasLargeModel(spec) {
		spec.Tensors = []*pomonav1.TensorSpec{{Name: "omitted"}}
	}
}

// SelectFormatVersion sets the lowest format_version that has today's meaning of message's fields, unless one is set. A study
// without an evaluation keeps version 1, which the agents and trustees of earlier releases accept.
func SelectFormatVersion(message *pomonav1.StudySpec) {
	if message.Evaluation != nil {
		message.FormatVersion = cmp.Or(message.FormatVersion, evaluation.FormatVersion)
	}
}

// ListTensors returns the tensors field that describes weights.
func ListTensors(weights *model.Model) []*pomonav1.TensorSpec {
	return convertTensors(weights.GetTensors())
}

func convertTensors(modelTensors []model.Tensor) (tensors []*pomonav1.TensorSpec) {
	for _, tensor := range modelTensors {
		shape := make([]uint64, len(tensor.Shape))
		for index, dimension := range tensor.Shape {
			shape[index] = uint64(dimension)
		}
		tensors = append(tensors, &pomonav1.TensorSpec{Name: tensor.Name, Shape: shape})
	}
	return tensors
}

// ViewWeights parses a safetensors file, and checks that it has exactly the study's tensors.
// The model may alias file, which must not change afterwards.
func (spec *Spec) ViewWeights(file []byte) (*model.Model, error) {
	weights, err := model.ViewSafetensors(file)
	if err == nil {
		err = spec.checkTensors(weights.GetTensors())
	}
	if err != nil {
		return nil, err
	}
	return weights, nil
}

// ScanWeights makes the checks of ViewWeights on a file of fileSize bytes without holding it, and returns its SHA-256.
func (spec *Spec) ScanWeights(file io.Reader, fileSize int) ([]byte, error) {
	hash := sha256.New()
	tensors, err := model.ScanSafetensors(io.TeeReader(file, hash), fileSize)
	if err != nil {
		return nil, err
	}
	return hash.Sum(nil), spec.checkTensors(tensors)
}

func (spec *Spec) checkTensors(modelTensors []model.Tensor) error {
	tensors := convertTensors(modelTensors)
	if len(tensors) != len(spec.GetTensors()) {
		return fmt.Errorf("the file has %d tensors, expected %d", len(tensors), len(spec.GetTensors()))
	}
	for index, expected := range spec.GetTensors() {
		if tensor := tensors[index]; !proto.Equal(tensor, expected) {
			return fmt.Errorf("the file has tensor %q with shape %v, expected %q with shape %v",
				tensor.GetName(), tensor.GetShape(), expected.GetName(), expected.GetShape())
		}
	}
	return nil
}

// CheckInitialWeights returns an error unless file, of fileSize bytes, is the study's model version 0.
func (spec *Spec) CheckInitialWeights(file io.Reader, fileSize int) error {
	hash, err := spec.ScanWeights(file, fileSize)
	if err == nil && !bytes.Equal(hash, spec.GetInitialWeightsSha256()) {
		err = fmt.Errorf("initial_weights_sha256 is %x, but initial_weights has SHA-256 %x", spec.GetInitialWeightsSha256(), hash)
	}
	return err
}

// GetModelOptimizer returns the study's server optimizer.
func (spec *Spec) GetModelOptimizer() model.Optimizer {
	message := spec.GetOptimizer()
	optimizer := model.Optimizer{LearningRate: message.GetLearningRate(), FixedDivisor: message.GetDivisor()}
	if sgd := message.GetSgd(); sgd != nil {
		optimizer.Algorithm, optimizer.Momentum = model.SGD, sgd.GetMomentum()
	}
	if adam := message.GetAdam(); adam != nil {
		optimizer.Algorithm, optimizer.Beta1, optimizer.Beta2, optimizer.Epsilon = model.Adam, adam.GetBeta1(), adam.GetBeta2(), adam.GetEpsilon()
	}
	return optimizer
}

// GetDecisionGroup returns the decision group, from 0, of the study or the
// direct transaction key with this name. The mapping is a durable format.
func GetDecisionGroup(name string, decisionGroupCount int) uint32 {
	hash := sha256.Sum256([]byte(name))
	return uint32(binary.LittleEndian.Uint64(hash[:8]) % uint64(decisionGroupCount))
}
