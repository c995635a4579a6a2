package daemon

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/model"
	"github.com/pomona-consortium/pomona/internal/study/studyplan"
	"github.com/pomona-consortium/pomona/internal/study/studyspec"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// serveRequests simulates one round of a model with one weight, which the sum of 1,000 patients moves by their mean gradient.
func serveRequests(requests []byte) (*studyplan.Simulation, error) {
	weights := testutil.Must(model.New([]model.Tensor{{Name: "weight", Shape: []int{1}}}))
	spec := testutil.Must(studyspec.New(&pomonav1.StudySpec{
		Name: "study", Tensors: studyspec.ListTensors(weights), InitialWeightsSha256: make([]byte, 32), RoundCount: 1, ClipNorm: 1,
		NoiseMultiplier: 0.1, MaxCohortSize: 1000, ClientCount: 4, Optimizer: &pomonav1.OptimizerSpec{LearningRate: 1, Divisor: 1000},
	}))
	simulation := testutil.Must(studyplan.NewSimulation(spec, weights, studyplan.SimulationSettings{HospitalCount: 4, CohortSize: 1000}))
	return simulation, ServeSimulation(struct {
		io.Reader
		io.Writer
	}{bytes.NewReader(requests), io.Discard}, simulation)
}

func encodeRequest(header string, payload []byte) []byte {
	var frame bytes.Buffer
	_ = writeFrame(&frame, json.RawMessage(header), payload)
	return frame.Bytes()
}

// encodeProgram returns the requests of a program with two patients, with results as those of its training round.
func encodeProgram(results ...[]byte) []byte {
	next, finish := encodeRequest(`{"operation":"next"}`, nil), encodeRequest(`{"operation":"finish"}`, nil)
	return bytes.Join([][]byte{
		encodeRequest(`{"operation":"open","protocol_version":2}`, nil), encodeRequest(`{"operation":"resolve"}`, []byte("a\nb\na\n")),
		encodeRequest(`{"operation":"start","patient_count":2}`, appendValues(nil, []uint32{0, 1, 1})),
		next, bytes.Join(results, nil), finish, next, encodeRequest(`{"operation":"add_unlabeled"}`, appendValues(nil, []uint32{1})), finish, next,
	}, nil)
}

var (
	firstGradient = encodeRequest(`{"operation":"add_gradient","patient":0}`, appendValues(nil, []float32{3}))
	secondFailure = encodeRequest(`{"operation":"add_failed"}`, appendValues(nil, []uint32{1}))
)

func TestSimulationScalesClippedSum(t *testing.T) {
	simulation, err := serveRequests(encodeProgram(firstGradient, secondFailure))
	if weight := simulation.GetModel().GetWeights()[0]; err != nil || weight < -0.501 || weight > -0.499 {
		t.Errorf("the weight is %v with error %v, expected -0.5", weight, err)
	}
}

func TestSimulationRefusesWhatAnAgentWould(t *testing.T) {
	for expected, requests := range map[string][]byte{
		"already has a result":                 encodeProgram(firstGradient, firstGradient),
		"1 patients of round 1 have no result": encodeProgram(firstGradient),
		"all 2 patients of round 1 failed":     encodeProgram(encodeRequest(`{"operation":"add_failed"}`, appendValues(nil, []uint32{0, 1}))),
		"the program ended before the last":    nil,
		"protocol_version is 1, expected 2":    encodeRequest(`{"operation":"open","protocol_version":1}`, nil),
		"does not apply to a simulated round":  encodeProgram(encodeRequest(`{"operation":"add_unlabeled"}`, nil)),
	} {
		if _, err := serveRequests(requests); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func FuzzServeSimulation(f *testing.F) {
	f.Add(encodeProgram(firstGradient, secondFailure))
	f.Fuzz(func(t *testing.T, requests []byte) {
		if simulation, err := serveRequests(requests); err == nil && len(simulation.ListEvaluations()) != 1 {
			t.Errorf("the simulation ended with %d evaluations, expected 1", len(simulation.ListEvaluations()))
		}
	})
}
