// Package workload parses and validates the JSON files that describe a benchmark run.
// docs/contributor/benchmarks.md defines every field.
package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"
)

// Constants of the format that no file can change.
const (
	// PolicyOrder is the Rényi order of every policy. A cost is PolicyOrder times rho.
	PolicyOrder = 8
	// UnitsPerRho converts zCDP rho to ledger units at PolicyOrder.
	UnitsPerRho = PolicyOrder * 1e15
	// SignalCoordinateCount is the modulus that maps a patient index to its coordinate.
	SignalCoordinateCount = 64
	// JoinFraction and UploadFraction are the parts of a period after which joining and uploading close.
	JoinFraction, UploadFraction = 0.1, 0.6
	// MaxHospitalsPerPatient bounds the hospitals that enroll one patient.
	MaxHospitalsPerPatient = 6

	defaultHospitalCount = 60
	maxFileBytes         = 1 << 20
)

// Layout is the rule that turns a patient into an identifier.
type Layout string

// The values of patient_id_layout.
const (
	LayoutByHospital Layout = "by_hospital"
	LayoutShuffled   Layout = "shuffled"
	LayoutSparse     Layout = "sparse"
)

// Seconds is a time in a workload file.
type Seconds float64

// ToDuration rounds to a whole nanosecond.
func (seconds Seconds) ToDuration() time.Duration {
	return time.Duration(math.Round(float64(seconds) * float64(time.Second)))
}

// Workload is a validated workload file.
type Workload struct {
	Seed uint64 `json:"seed"`
	// CoreCount is nil for a run on several machines.
	CoreCount             *int               `json:"core_count"`
	Duration              Seconds            `json:"duration_s"`
	PatientCount          int                `json:"patient_count"`
	HospitalCount         int                `json:"hospital_count"`
	HospitalZipfExponent  float64            `json:"hospital_zipf_exponent"`
	MultiHospitalFraction float64            `json:"multi_hospital_fraction"`
	HotPatientCount       int                `json:"hot_patient_count"`
	PatientIDLayout       Layout             `json:"patient_id_layout"`
	AllowanceClasses      []AllowanceClass   `json:"allowance_classes"`
	ModelGroups           []ModelGroup       `json:"model_groups"`
	ClientDropoutRate     float64            `json:"client_dropout_rate"`
	HospitalDropoutRate   float64            `json:"hospital_dropout_rate"`
	StragglerFraction     float64            `json:"straggler_fraction"`
	StartSpread           float64            `json:"start_spread"`
	DirectTransactions    DirectTransactions `json:"direct_transactions"`
	Faults                []Fault            `json:"faults"`
	PassCriteria          PassCriteria       `json:"pass_criteria"`
}

// ModelGroup is a number of models with the same settings.
type ModelGroup struct {
	ModelCount      int     `json:"model_count"`
	CohortSize      int     `json:"cohort_size"`
	CohortChurn     float64 `json:"cohort_churn"`
	ClientCount     int     `json:"client_count"`
	ParameterCount  int     `json:"parameter_count"`
	Period          Seconds `json:"period_s"`
	NoiseMultiplier float64 `json:"noise_multiplier"`
	SamplingRate    float64 `json:"sampling_rate"`
}

// GetPeriodFraction returns fraction times the period.
func (group ModelGroup) GetPeriodFraction(fraction float64) time.Duration {
	return (group.Period * Seconds(fraction)).ToDuration()
}

// GetMaxRho returns the cost of a round at exactly NoiseMultiplier.
func (group ModelGroup) GetMaxRho() float64 {
	return 1 / (2 * group.NoiseMultiplier * group.NoiseMultiplier)
}

// PassCriteria are the thresholds on the report. A nil one does not apply.
type PassCriteria struct {
	MinOnTimeFraction      *float64 `json:"min_on_time_fraction"`
	MinFaultOnTimeFraction *float64 `json:"min_fault_on_time_fraction"`
	MinAdmissionFraction   *float64 `json:"min_admission_fraction"`
	MaxP99OverheadSeconds  *float64 `json:"max_p99_overhead_s"`
	MaxDirectP99Millis     *float64 `json:"max_direct_p99_ms"`
}

// ListModels returns the settings of each model, by model index.
func (workload *Workload) ListModels() []ModelGroup {
	var models []ModelGroup
	for _, group := range workload.ModelGroups {
		for range group.ModelCount {
			models = append(models, group)
		}
	}
	return models
}

// Load reads and parses the file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	workload, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return workload, nil
}

// Parse decodes and validates a workload. An unknown field is an error, and so is a missing one
// other than hospital_count.
func Parse(text []byte) (*Workload, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("the workload exceeds %d bytes", maxFileBytes)
	}
	workload := &Workload{HospitalCount: defaultHospitalCount}
	if err := decodeObject(text, workload, "hospital_count"); err != nil {
		if syntaxError, isSyntaxError := errors.AsType[*json.SyntaxError](err); isSyntaxError {
			return nil, fmt.Errorf("line %d: %w", 1+bytes.Count(text[:syntaxError.Offset], []byte("\n")), err)
		}
		return nil, err
	}
	if err := workload.validateFields(); err != nil {
		return nil, err
	}
	return workload, nil
}
