package client

import (
	"context"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
)

// Tensor is a struct with the fields Name string, Shape []int and Values []float32, in row-major
// order. Nil Values are all zeros.
type Tensor = model.Tensor

// Model is an immutable set of tensors. Its methods are:
//
//	GetTensors() []Tensor       in order of name
//	GetWeights() []float32      the tensors' values, concatenated: the layout of a gradient
//	GetParameterCount() int
//	EncodeSafetensors() []byte
//
// The caller must not modify the tensors or weights.
type Model = model.Model

// NewModel returns a model with a copy of tensors, which may be in any order.
func NewModel(tensors []Tensor) (*Model, error) { return model.New(tensors) }

// DecodeModel parses a safetensors file of float32 tensors.
func DecodeModel(file []byte) (*Model, error) { return model.DecodeSafetensors(file) }

// ComputeSpecHash returns the hash by which a hospital approves a study. It covers every field of
// the specification, the hash of the initial weights included.
func ComputeSpecHash(study *pomonav1.Study) [32]byte { return sha256.Sum256(study.GetSpec()) }

// ParseSpec returns a study's specification, for review before its approval.
func ParseSpec(study *pomonav1.Study) (*pomonav1.StudySpec, error) {
	spec, err := studyspec.Parse(study.GetSpec())
	if err != nil {
		return nil, err
	}
	return spec.StudySpec, nil
}

// StudyOption is a setting of [Ledger.SubmitStudy]. All but [WithBundle] are outside the specification and its hash.
type StudyOption func(*pomonav1.CreateStudyRequest)

// AllowNoisyRounds applies every training round. By default a round whose sum is nearly pure noise
// repeats the last good weights, and pauses the study.
func AllowNoisyRounds() StudyOption {
	return func(request *pomonav1.CreateStudyRequest) { request.AllowNoisyRounds = true }
}

// InProject names the project that pays for the study. An owner of several projects needs it.
func InProject(name string) StudyOption {
	return func(request *pomonav1.CreateStudyRequest) { request.Project = name }
}

// MaxDeniedFraction pauses the study, uncharged, if more of its cohort than fraction lacks the allowance for a round.
// fraction is a multiple of 0.05. The default is 0.1, and 1 accepts every round.
func MaxDeniedFraction(fraction float64) StudyOption {
	return func(request *pomonav1.CreateStudyRequest) { request.MaxDeniedFraction = fraction }
}

// WithTuning sets the learning rate's schedule, the weight decay and the averaging of the last versions. UpdateStudy changes them.
func WithTuning(tuning *pomonav1.Tuning) StudyOption {
	return func(request *pomonav1.CreateStudyRequest) { request.Tuning = tuning }
}

// SubmitStudy creates a study, and returns what its hospitals must approve. It takes the tensors and
// the initial weights' hash from initialModel, which is nil for a study with statistics. It does not modify spec.
func (ledger *Ledger) SubmitStudy(
	ctx context.Context, spec *pomonav1.StudySpec, initialModel *Model, options ...StudyOption,
) (Approval, error) {
	if initialModel == nil && len(spec.GetStatistics()) > 0 {
		initialModel = studyspec.GetPlaceholderModel()
	}
	file := initialModel.EncodeSafetensors()
	hash := sha256.Sum256(file)
	completed := &pomonav1.StudySpec{}
	proto.Merge(completed, spec)
	completed.Tensors, completed.InitialWeightsSha256 = studyspec.ListTensors(initialModel), hash[:]
	studyspec.SelectFormatVersion(completed)
	request := &pomonav1.CreateStudyRequest{Spec: completed, InitialWeights: file}
	for _, applyOption := range options {
		applyOption(request)
	}
	response, err := ledger.CreateStudy(ctx, request)
	if err != nil {
		return Approval{}, err
	}
	return Approval{Study: response.GetStudy().GetName(), SpecHash: ComputeSpecHash(response.GetStudy())}, nil
}

// FetchModel downloads and decodes one retained version of a study's model.
func (ledger *Ledger) FetchModel(ctx context.Context, study string, version uint64) (*Model, error) {
	response, err := ledger.DownloadModel(ctx, study, &version)
	if err != nil {
		return nil, err
	}
	return model.ViewSafetensors(response.GetWeights())
}

// FetchEvaluationReport returns the figures and score histograms, for all patients and for each group, of a retained version
// that an evaluation round released.
func (ledger *Ledger) FetchEvaluationReport(ctx context.Context, study string, version uint64) (*pomonav1.EvaluationReport, error) {
	response, err := ledger.GetModel(ctx,
		&pomonav1.GetModelRequest{Study: study, Version: &version, MetadataOnly: true, IncludeEvaluationReport: true})
	if err == nil && response.EvaluationReport == nil {
		err = fmt.Errorf("version %d of study %q has no evaluation report", version, study)
	}
	return response.GetEvaluationReport(), err
}
