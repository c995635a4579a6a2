package daemon

import (
	"cmp"
	"encoding/binary"
	"fmt"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// addToUpdate serves each request that reports patients' results.
func (session *session) addToUpdate(request *request) error {
	update := session.offer.update
	switch isEvaluation := session.offer.isEvaluation; {
	case request.Operation == "add_gradient" && !isEvaluation:
		gradient, err := decodeValues[float32](request.payload)
		if err != nil {
			return err
		}
		return update.AddGradient(session.placeholders.convertToIndex(request.Patient), gradient)
	case request.Operation == "add_clipped_sum" && !isEvaluation:
		return session.addClippedSum(request)
	case request.Operation == "add_failed" && isEvaluation && session.protocolVersion < protocolVersion:
		// Without add_skipped, a program also reports so the patients whom it leaves out on purpose.
		return session.reportPatients(request.payload, update.OmitPatients)
	case request.Operation == "add_failed":
		return session.reportPatients(request.payload, update.AddFailures)
	case request.Operation == "add_non_finite":
		return session.reportPatients(request.payload, update.AddNonFiniteResults)
	case request.Operation == "add_skipped", request.Operation == "add_unlabeled" && isEvaluation:
		return session.reportPatients(request.payload, update.OmitPatients)
	case request.Operation == "add_evaluation" && isEvaluation:
		return session.addEvaluation(request.payload)
	case request.Operation == "add_evaluated_patients" && isEvaluation:
		decoded, err := decodeEvaluatedPatients(request.payload, session.study.GetSpec().GetEvaluation())
		for _, current := range decoded {
			err = cmp.Or(err, update.AddEvaluatedPatient(session.placeholders.convertToIndex(current.value), current.evaluated))
		}
		return err
	default:
		return fmt.Errorf("operation is %.32q, which does not apply to a round with is_evaluation %t", request.Operation, isEvaluation)
	}
}

// reportPatients calls report with the ledger's index for each of the program's values in payload.
func (session *session) reportPatients(payload []byte, report func([]client.PatientIndex) error) error {
	patients, err := decodeValues[client.PatientIndex](payload)
	if err != nil {
		return err
	}
	return report(session.convertToIndexes(patients))
}

// convertToIndexes modifies and returns values.
func (session *session) convertToIndexes(values []client.PatientIndex) []client.PatientIndex {
	for position, value := range values {
		values[position] = session.placeholders.convertToIndex(value)
	}
	return values
}

func (session *session) addClippedSum(request *request) error {
	update := session.offer.update
	values, sum, err := decodeClippedSum(request)
	if err != nil {
		return err
	}
	return update.AddClippedBatch(session.convertToIndexes(values), sum)
}

func decodeClippedSum(request *request) (patients []client.PatientIndex, sum []float64, err error) {
	if maxCount := len(request.payload) / 4; request.PatientCount < 0 || request.PatientCount > maxCount {
		return nil, nil, fmt.Errorf("patient_count is %d, expected 0 to %d for this payload", request.PatientCount, maxCount)
	}
	patients, patientErr := decodeValues[client.PatientIndex](request.payload[:4*request.PatientCount])
	sum, sumErr := decodeValues[float64](request.payload[4*request.PatientCount:])
	return patients, sum, cmp.Or(patientErr, sumErr)
}

type evaluatedPatient struct {
	value     client.PatientIndex
	evaluated evaluation.Patient
}

// decodeEvaluatedPatients returns no patient with an error. For each patient, payload has:
//
//	uint32    the patient
//	uint32    the number of rows
//	float32   the gradient's norm, or NaN
//	int32     for each attribute of group_by: the index of the patient's value, or -1
//	float32   for each row: the loss, the label and the prediction
func decodeEvaluatedPatients(payload []byte, settings *pomonav1.EvaluationSpec) (decoded []evaluatedPatient, err error) {
	groupBy, rowBytes := settings.GetGroupBy(), uint64(binary.Size(evaluation.Row{}))
	for len(payload) > 0 {
		var header struct {
			Patient, RowCount uint32
			GradientNorm      float32
		}
		headerBytes, err := binary.Decode(payload, binary.LittleEndian, &header)
		rowsOffset := headerBytes + 4*len(groupBy)
		endOffset := uint64(rowsOffset) + rowBytes*uint64(header.RowCount)
		if err != nil || endOffset > uint64(len(payload)) {
			return nil, fmt.Errorf("payload ends inside the patient at position %d", len(decoded))
		}
		valueIndexes, indexErr := decodeValues[int32](payload[headerBytes:rowsOffset])
		rows, rowErr := decodeValues[evaluation.Row](payload[rowsOffset:endOffset])
		if err := cmp.Or(indexErr, rowErr); err != nil {
			return nil, err
		}
		evaluated := evaluation.Patient{Rows: rows, GradientNorm: new(float64(header.GradientNorm)), Groups: map[string]string{}}
		for position, group := range groupBy {
			// An undeclared value is no error, because it could make one patient decide a dropout.
			if index := int(valueIndexes[position]); index >= 0 && index < len(group.GetValues()) {
				evaluated.Groups[group.GetAttribute()] = group.GetValues()[index]
			}
		}
		decoded, payload = append(decoded, evaluatedPatient{header.Patient, evaluated}), payload[endOffset:]
	}
	return decoded, nil
}

type evaluatedRow struct {
	Patient client.PatientIndex
	Row     evaluation.Row
}

// addEvaluation takes each run of rows with the same patient as all of that patient's rows.
func (session *session) addEvaluation(payload []byte) error {
	evaluated, err := decodeValues[evaluatedRow](payload)
	if err != nil {
		return err
	}
	var rows []evaluation.Row
	for position, current := range evaluated {
		rows = append(rows, current.Row)
		if position+1 < len(evaluated) && evaluated[position+1].Patient == current.Patient {
			continue
		}
		if err := session.offer.update.AddEvaluation(session.placeholders.convertToIndex(current.Patient), rows); err != nil {
			return err
		}
		rows = rows[:0]
	}
	return nil
}
