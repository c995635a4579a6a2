package studyspec

import (
	"bytes"
	"crypto/sha256"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
)

type message = pomonav1.StudySpec

func newMessage() *message {
	return &message{
		Name:                 "sepsis",
		Tensors:              []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{4, 5}}, {Name: "bias", Shape: []uint64{4}}},
		InitialWeightsSha256: make([]byte, sha256.Size),
		RoundCount:           10,
		ClipNorm:             1,
		NoiseMultiplier:      2,
		MaxCohortSize:        1000,
		ClientCount:          10,
		Period:               durationpb.New(30 * time.Second),
		Optimizer: &pomonav1.OptimizerSpec{
			LearningRate: 0.1,
			Algorithm:    &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{}},
		},
	}
}

func newSpec(t testing.TB, definition *message) *Spec {
	t.Helper()
	spec, err := New(definition)
	if err != nil {
		t.Fatal(err)
	}
	return spec
}

func TestDefaultsAndTensorOrderDoNotChangeTheHash(t *testing.T) {
	implicit, explicit := newMessage(), newMessage()
	explicit.Tensors[0], explicit.Tensors[1] = explicit.Tensors[1], explicit.Tensors[0]
	explicit.SamplingRate, explicit.MaxDropout, explicit.MaxAllowanceShare, explicit.RetainedVersionCount = 1, new(0.3), 0.1, 3
	explicit.JoinTimeout, explicit.UploadTimeout = durationpb.New(3*time.Second), durationpb.New(18*time.Second)
	explicit.Optimizer.Algorithm = &pomonav1.OptimizerSpec_Adam{Adam: &pomonav1.AdamSpec{Beta1: new(0.9), Beta2: new(0.999), Epsilon: 1e-8}}
	spec := newSpec(t, implicit)
	if spec.Hash != newSpec(t, explicit).Hash || spec.Hash != sha256.Sum256(spec.Encoded) || spec.ParameterCount != 24 {
		t.Errorf("specification is %v with %d parameters, expected %v with 24 and the same hash",
			spec.StudySpec, spec.ParameterCount, explicit)
	}
	if !proto.Equal(implicit, newMessage()) {
		t.Error("New modified its argument")
	}
}

func TestExplicitZeroIsNotReplacedByDefault(t *testing.T) {
	definition := newMessage()
	adam := definition.Optimizer.GetAdam()
	definition.MaxDropout, adam.Beta1, adam.Beta2 = new(0.0), new(0.0), new(0.0)
	spec := newSpec(t, definition)
	if maxDropout, optimizer := spec.GetTrainingMechanism().MaxDropout, spec.GetModelOptimizer(); maxDropout != 0 || optimizer.Beta1 != 0 ||
		optimizer.Beta2 != 0 {
		t.Errorf("max_dropout is %v and the optimizer %+v, expected 0 for max_dropout and both betas", maxDropout, optimizer)
	}
}

func TestErrorsNameTheFieldAndItsValue(t *testing.T) {
	for expectedText, modify := range map[string]func(*message){
		`name is "../a"`:                        func(spec *message) { spec.Name = "../a" },
		"tensors have 0 parameters":             func(spec *message) { spec.Tensors = nil },
		"tensors have 33554436 parameters":      func(spec *message) { spec.Tensors[0].Shape = []uint64{MaxParameterCount} },
		"dimension 18446744073709551615":        func(spec *message) { spec.Tensors[0].Shape[1] = math.MaxUint64 },
		`"bias" appears twice`:                  func(spec *message) { spec.Tensors[0].Name = "bias" },
		"initial_weights_sha256 has 0 bytes":    func(spec *message) { spec.InitialWeightsSha256 = nil },
		"round_count is 0":                      func(spec *message) { spec.RoundCount = 0 },
		"clip_norm is +Inf":                     func(spec *message) { spec.ClipNorm = math.Inf(1) },
		"noise_multiplier is NaN":               func(spec *message) { spec.NoiseMultiplier = math.NaN() },
		"lower noise_multiplier 1e+09":          func(spec *message) { spec.NoiseMultiplier = 1e9 },
		"sampling_rate is 1.5":                  func(spec *message) { spec.SamplingRate = 1.5 },
		"max_dropout is 1":                      func(spec *message) { spec.MaxDropout = new(1.0) },
		"max_cohort_size is 0":                  func(spec *message) { spec.MaxCohortSize = 0 },
		"max_allowance_share is NaN":            func(spec *message) { spec.MaxAllowanceShare = math.NaN() },
		"client_count is 20001":                 func(spec *message) { spec.ClientCount = MaxClientCount + 1 },
		"period is -1s":                         func(spec *message) { spec.Period = durationpb.New(-time.Second) },
		"start_time":                            func(spec *message) { spec.StartTime = &timestamppb.Timestamp{Nanos: -1} },
		"expected the year 1900":                func(spec *message) { spec.StartTime = timestamppb.New(time.Time{}) },
		"max_dropout 0.7 of 3 leaves none":      func(spec *message) { spec.ClientCount, spec.MaxDropout = 4, new(0.7) },
		"upload_timeout is 3s":                  func(spec *message) { spec.UploadTimeout = durationpb.New(3 * time.Second) },
		"learning_rate is 0":                    func(spec *message) { spec.Optimizer = nil },
		"retained_version_count is 1001":        func(spec *message) { spec.RetainedVersionCount = 1001 },
		"format_version is 4, expected at most": func(spec *message) { spec.FormatVersion = 4 },
		"fields that this version does not def": func(spec *message) { spec.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) },
	} {
		definition := newMessage()
		modify(definition)
		if _, err := New(definition); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected text %q", err, expectedText)
		}
	}
}

func TestCheckInitialWeights(t *testing.T) {
	encodeModel := func(shape ...int) []byte {
		weights, err := model.New([]model.Tensor{{Name: "bias", Shape: []int{4}}, {Name: "weight", Shape: shape}})
		if err != nil {
			t.Fatal(err)
		}
		return weights.EncodeSafetensors()
	}
	definition, hash := newMessage(), sha256.Sum256(encodeModel(4, 5))
	if err := newSpec(t, definition).CheckInitialWeights(bytes.NewReader(encodeModel(4, 5)), len(encodeModel(4, 5))); err == nil {
		t.Error("weights with another hash were accepted")
	}
	definition.InitialWeightsSha256 = hash[:]
	if err := newSpec(t, definition).CheckInitialWeights(bytes.NewReader(encodeModel(4, 5)), len(encodeModel(4, 5))); err != nil {
		t.Error(err)
	}
	if _, err := newSpec(t, definition).ViewWeights(encodeModel(5, 4)); err == nil {
		t.Error("weights with another shape were accepted")
	}
}

func TestDecisionGroupIsStable(t *testing.T) {
	// SHA-256("abc") starts with the bytes ba 78, so its low 10 bits are 0x0ba.
	if group := GetDecisionGroup("abc", 1024); group != 0xba {
		t.Errorf("group is %#x, expected 0xba", group)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(newSpec(f, newMessage()).Encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if spec, err := Parse(encoded); err == nil &&
			(spec.ParameterCount < 1 || spec.ParameterCount > MaxParameterCount || spec.Hash != sha256.Sum256(encoded)) {
			t.Errorf("Parse accepted %d parameters with hash %x", spec.ParameterCount, spec.Hash)
		}
	})
}

func TestOnlyNewStudiesNeedACohortOfThree(t *testing.T) {
	definition := newMessage()
	definition.MaxCohortSize = 3
	definition = newSpec(t, definition).StudySpec
	definition.MaxCohortSize = 2
	if _, err := New(definition); err == nil || !strings.Contains(err.Error(), "max_cohort_size is 2") {
		t.Errorf("New has error %v, expected it to refuse max_cohort_size 2", err)
	}
	encoded, err := proto.Marshal(definition)
	if err == nil {
		_, err = Parse(encoded)
	}
	if err != nil {
		t.Errorf("the stored specification has error %v", err)
	}
}

func TestLargeModelHasTheThirdFormat(t *testing.T) {
	for parameterCount, isThird := range map[uint64]bool{maxFirstFormatParameterCount: false, maxFirstFormatParameterCount + 1: true} {
		message := newMessage()
		message.Tensors = []*pomonav1.TensorSpec{{Name: "weight", Shape: []uint64{parameterCount}}}
		spec := newSpec(t, message)
		if version := spec.GetFormatVersion(); (version == ThirdFormatVersion) != isThird {
			t.Errorf("format_version is %d with %d parameters", version, parameterCount)
		}
		RemoveLaterFormatFields(spec.StudySpec, 2)
		if reduced := newSpec(t, spec.StudySpec); reduced.ParameterCount > maxFirstFormatParameterCount {
			t.Errorf("version 4 would list %d parameters", reduced.ParameterCount)
		}
	}
}
