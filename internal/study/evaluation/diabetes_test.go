package evaluation_test

import (
	"compress/gzip"
	"encoding/csv"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/pomona-consortium/pomona/internal/study/evaluation"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// This file turns the public dataset "Diabetes 130-US hospitals" into evaluated patients, for the flag -diabetes. The label is a
// readmission within 30 days.

type encounter struct {
	features     []float64
	isReadmitted bool
}

type diabetesPatient struct {
	sex        string
	encounters []encounter
}

func readDiabetesPatients(t *testing.T, path string) (patients []*diabetesPatient) {
	file := testutil.Must(os.Open(path))
	t.Cleanup(func() { _ = file.Close() })
	records := testutil.Must(csv.NewReader(testutil.Must(gzip.NewReader(file))).ReadAll())
	patientsByNumber := map[string]*diabetesPatient{}
	for _, record := range records[1:] {
		getCell := func(column string) string { return record[slices.Index(records[0], column)] }
		// These patients died or went to a hospice.
		discharge := getCell("discharge_disposition_id")
		if slices.Contains([]string{"11", "13", "14", "19", "20", "21"}, discharge) {
			continue
		}
		features := []float64{1}
		for _, column := range []string{"time_in_hospital", "number_emergency", "number_inpatient", "number_outpatient", "number_diagnoses"} {
			features = append(features, math.Log1p(testutil.Must(strconv.ParseFloat(getCell(column), 64))))
		}
		for _, value := range []string{"1", "2", "3", "5", "6", "22"} {
			features = append(features, map[bool]float64{true: 1}[discharge == value])
		}
		patient := patientsByNumber[getCell("patient_nbr")]
		if patient == nil {
			patient = &diabetesPatient{sex: getCell("gender")}
			patientsByNumber[getCell("patient_nbr")], patients = patient, append(patients, patient)
		}
		patient.encounters = append(patient.encounters, encounter{features, getCell("readmitted") == "<30"})
	}
	return patients
}

// evaluateWeights returns the results of a logistic regression, and the gradient of the patient's mean loss.
func (patient *diabetesPatient) evaluateWeights(weights []float64) (rows []evaluation.Row, gradient []float64) {
	gradient = make([]float64, len(weights))
	for _, encounter := range patient.encounters {
		var logit float64
		for index, feature := range encounter.features {
			logit += weights[index] * feature
		}
		row := newRow(logit, encounter.isReadmitted)
		for index, feature := range encounter.features {
			gradient[index] += float64(row.Prediction-row.Label) * feature / float64(len(patient.encounters))
		}
		rows = append(rows, row)
	}
	return rows, gradient
}

// loadDiabetesPatients holds out testPatientCount patients, and fits the model to the others without privacy.
func loadDiabetesPatients(t *testing.T, path string) (evaluated []evaluation.Patient) {
	patients := readDiabetesPatients(t, path)
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(patients), func(a, b int) { patients[a], patients[b] = patients[b], patients[a] })
	weights := make([]float64, len(patients[0].encounters[0].features))
	for _, learningRate := range []float64{0.02, 0.01, 0.003, 0.001, 0.0003} {
		for _, patient := range patients[testPatientCount:] {
			_, gradient := patient.evaluateWeights(weights)
			for index := range weights {
				weights[index] -= learningRate * gradient[index]
			}
		}
	}
	for _, patient := range patients[:testPatientCount] {
		rows, gradient := patient.evaluateWeights(weights)
		var norm float64
		for _, value := range gradient {
			norm = math.Hypot(norm, value)
		}
		evaluated = append(evaluated, evaluation.Patient{Rows: rows, GradientNorm: &norm, Groups: map[string]string{"sex": patient.sex}})
	}
	return evaluated
}
