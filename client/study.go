package client

import (
	"bytes"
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

// StudyOption is a setting of [Ledger.SubmitStudy] that is outside the specification and its hash.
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
// fraction is a multiple of 0.05. Without this option the study has no such limit.
func MaxDeniedFraction(fraction float64) StudyOption {
	return func(request *pomonav1.CreateStudyRequest) { request.MaxDeniedFraction = fraction }
}

// SubmitStudy creates a study, and returns what its hospitals must approve. It takes the tensors and
// the initial weights' hash from initialModel, and does not modify spec.
func (ledger *Ledger) SubmitStudy(
	ctx context.Context, spec *pomonav1.StudySpec, initialModel *Model, options ...StudyOption,
) (Approval, error) {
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
	return DecodeModel(response.GetWeights())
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

// modelRangeBytes is the size of the chunks in which the ledger stores a model.
const modelRangeBytes = 1 << 20

// DownloadModel returns a retained version, or the latest if version is nil, with its safetensors file verified
// against its hash. It reads the file in ranges, so a failed call repeats only one range.
func (ledger *Ledger) DownloadModel(
	ctx context.Context, study string, version *uint64,
) (*pomonav1.GetModelResponse, error) {
	whole, err := ledger.GetModel(ctx, &pomonav1.GetModelRequest{Study: study, Version: version, MaxBytes: modelRangeBytes})
	for err == nil && uint64(len(whole.Weights)) < whole.Model.GetSizeBytes() {
		var part *pomonav1.GetModelResponse
		part, err = ledger.GetModel(ctx, &pomonav1.GetModelRequest{
			Study: study, Version: &whole.Model.Version, OffsetBytes: uint64(len(whole.Weights)), MaxBytes: modelRangeBytes,
		})
		if version == nil && GetErrorReason(err) == pomonav1.ErrorReason_ERROR_REASON_NOT_FOUND {
			// The study deletes versions faster than their ranges arrive.
			whole, err = ledger.GetModel(ctx, &pomonav1.GetModelRequest{Study: study})
		}
		if len(part.GetWeights()) == 0 {
			break
		}
		whole.Weights = append(whole.Weights, part.Weights...)
	}
	if err != nil {
		return nil, err
	}
	if hash, expected := sha256.Sum256(whole.Weights), whole.Model.GetSha256(); !bytes.Equal(hash[:], expected) {
		return nil, fmt.Errorf("version %d of study %q has SHA-256 %x, expected %x",
			whole.Model.GetVersion(), study, hash, expected)
	}
	return whole, nil
}
