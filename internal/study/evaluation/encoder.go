package evaluation

import (
	"math"
	"slices"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/privacy/quantization"
	"github.com/pomona-consortium/pomona/internal/study/noisedsum"
)

// Row is a model's result on one labeled record.
type Row struct {
	Loss float32
	// For the binary task, Label is 0 or 1 and Prediction is the probability of 1. For the multiclass
	// task both are class indexes. The regression task ignores them.
	Label, Prediction float32
}

// Patient is what one evaluated patient supplies. No value is an error, because a failure would reveal the patient.
type Patient struct {
	// Rows share the patient's weight equally. A mean loss of NaN counts as max_loss. A row whose label or prediction is
	// invalid counts as incorrect, and is in no histogram. A patient without rows is in no figure. One row of three NaNs
	// reports a failure.
	Rows []Row
	// GradientNorm is the L2 norm of the patient's training gradient before clipping. If it is nil or NaN, the patient is left
	// out of the clipped fraction.
	GradientNorm *float64
	// Groups has the patient's value of each attribute of the study's group_by. With no value or an undeclared one, the
	// patient is in none of that attribute's groups.
	Groups map[string]string
}

// MaxFailedSquaredNorm bounds the squared norm of NewFailedPatient's vector, in clip norms, for every task and format. The agent
// spends the rest of the sensitivity on its count of failures.
const MaxFailedSquaredNorm = 0.85

// NewFailedPatient stands for a patient whose evaluation has failed: incorrect, with a clamped loss, and in no histogram. Leaving
// the patient out would bias the figures, and none of them would show it.
func NewFailedPatient(groups map[string]string) Patient {
	nan := float32(math.NaN())
	return Patient{Rows: []Row{{nan, nan, nan}}, Groups: groups}
}

// HasFailed reports whether patient has the rows of NewFailedPatient.
func (patient Patient) HasFailed() bool {
	isNaN := func(value float32) bool { return math.IsNaN(float64(value)) }
	return len(patient.Rows) == 1 && isNaN(patient.Rows[0].Loss) && isNaN(patient.Rows[0].Label) && isNaN(patient.Rows[0].Prediction)
}

// Encoder builds the vectors of one study's evaluation rounds. It is safe for concurrent use.
type Encoder struct {
	spec   *pomonav1.StudySpec
	layout layout
	basis  noisedsum.HarmonicBasis
}

// NewEncoder returns the encoder of a valid specification.
func NewEncoder(spec *pomonav1.StudySpec) *Encoder {
	layout := newLayout(spec.GetEvaluation())
	return &Encoder{spec: spec, layout: layout, basis: noisedsum.NewHarmonicBasis(layout.binCount)}
}

// EncodePatient returns the parts of the patient's vector that are not zero. They share their values.
func (encoder *Encoder) EncodePatient(patient Patient) []quantization.Segment {
	if !HasOwnSum(encoder.spec) {
		return []quantization.Segment{{Values: encodeFirstFormat(encoder.spec, patient.Rows)}}
	}
	layout := encoder.layout
	block := make([]float32, layout.getBlockLength())
	for coordinate, value := range encoder.encodeBlock(patient) {
		block[coordinate] = float32(value)
	}
	segments, firstBlockIndex := []quantization.Segment{{Offset: layout.getBlockOffset(0), Values: block}}, 1
	for _, attribute := range encoder.spec.Evaluation.GroupBy {
		if index := slices.Index(attribute.Values, patient.Groups[attribute.Attribute]); index >= 0 {
			segments = append(segments, quantization.Segment{Offset: layout.getBlockOffset(firstBlockIndex + index), Values: block})
		}
		firstBlockIndex += len(attribute.Values)
	}
	return segments
}

func (encoder *Encoder) encodeBlock(patient Patient) []float64 {
	settings, layout := encoder.spec.Evaluation, encoder.layout
	block := make([]float64, layout.getBlockLength())
	if len(patient.Rows) == 0 {
		return block
	}
	switch norm := patient.GradientNorm; {
	case norm == nil || math.IsNaN(*norm) || patient.HasFailed():
	case *norm > encoder.spec.ClipNorm:
		block[clippedScalar] = 1
	default:
		block[unclippedScalar] = 1
	}
	block[countScalar] = 1
	var loss float64
	for _, row := range patient.Rows {
		rowWeight := 1 / float64(len(patient.Rows))
		loss += float64(row.Loss)
		if isCorrect(settings.Task, row) {
			block[accuracyScalar] += rowWeight
		} else {
			block[accuracyScalar] -= rowWeight
		}
		if settings.Task == binaryTask && isValidBinaryRow(row) {
			label, probability := int(row.Label), clampToUnit(float64(row.Prediction))
			block[negativeScalar+scalar(label)] += rowWeight
			block[predictionScalar] += rowWeight * probability
			encoder.basis.AddBin(block[layout.getHistogramOffset(label):], findScoreBin(settings, probability), rowWeight*layout.histogramWeight)
		}
	}
	loss /= float64(len(patient.Rows)) * settings.MaxLoss
	block[lossScalar] = loss
	if !(math.Abs(loss) <= 1) {
		block[lossScalar], block[clampedLossScalar] = 2*clampToUnit(loss)-1, 1
	}
	for index, weight := range layout.scalarWeights {
		block[index] *= weight
	}
	return block
}

func isValidBinaryRow(row Row) bool {
	return (row.Label == 0 || row.Label == 1) && !math.IsNaN(float64(row.Prediction))
}

func isCorrect(task pomonav1.EvaluationTask, row Row) bool {
	if task == binaryTask {
		return isValidBinaryRow(row) && (row.Prediction > 0.5) == (row.Label == 1)
	}
	return row.Label == row.Prediction
}

// FindWarning returns a constant text for the hospital's log if the patient's values suggest a mistake in the program, and
// otherwise an empty string.
func (encoder *Encoder) FindWarning(patient Patient) string {
	settings := encoder.spec.GetEvaluation()
	for _, row := range patient.Rows {
		if row.Loss < 0 && !HasOwnSum(encoder.spec) {
			return "a negative loss counts as 0 in a study of format_version 1: add a constant to the loss function"
		}
		if settings.GetTask() == binaryTask && (!isValidBinaryRow(row) || row.Prediction < 0 || row.Prediction > 1) {
			return "an evaluated row has a label other than 0 or 1, or a prediction that is not a probability"
		}
	}
	for _, attribute := range settings.GetGroupBy() {
		if len(patient.Rows) > 0 && !slices.Contains(attribute.Values, patient.Groups[attribute.Attribute]) {
			return "an evaluated patient has no declared value of an attribute of group_by, and is in none of its groups"
		}
	}
	return ""
}
