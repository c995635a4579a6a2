// Package workload parses and validates the JSON files that describe a benchmark run.
// Every field of [Workload] but hospital_count and sites is required. Times are seconds from the end of setup, and privacy
// amounts are zCDP rho. Every study has a clip norm of 1 and retains 3 versions.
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

// The values of patient_id_layout. LayoutByHospital numbers the hot patients, and then the others by first hospital.
// LayoutSparse uses 64-bit hashes.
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
	// Seed determines every draw of the workload. The service never sees it.
	Seed uint64 `json:"seed"`
	// CoreCount pins the service and the generator to this many cores together. It is nil for a run on several machines.
	CoreCount *int `json:"core_count"`
	// Sites is nil if there is no delay between any two processes.
	Sites *Sites `json:"sites"`
	// Duration is the time before which rounds and transactions start. The run waits for them to end.
	Duration      Seconds `json:"duration_s"`
	PatientCount  int     `json:"patient_count"`
	HospitalCount int     `json:"hospital_count"`
	// HospitalZipfExponent gives hospital h the weight (h + 1)^-exponent when a patient's hospitals are drawn.
	HospitalZipfExponent float64 `json:"hospital_zipf_exponent"`
	// MultiHospitalFraction is the probability of a second hospital. That of each further one is 0.2.
	MultiHospitalFraction float64 `json:"multi_hospital_fraction"`
	// HotPatientCount is the number of leading patients who have 3 or more hospitals and are in most cohorts.
	HotPatientCount int    `json:"hot_patient_count"`
	PatientIDLayout Layout `json:"patient_id_layout"`
	// AllowanceClasses has one entry for each policy. An allowance of 0 is an opt-out, which is enrolled with a
	// capacity of one unit that is already spent.
	AllowanceClasses []AllowanceClass `json:"allowance_classes"`
	// ModelGroups numbers the models consecutively, in the order of the groups.
	ModelGroups []ModelGroup `json:"model_groups"`
	// ClientDropoutRate is the probability that a client leaves a round: before joining, after admission, halfway
	// through its upload or after it, with equal probability.
	ClientDropoutRate float64 `json:"client_dropout_rate"`
	// HospitalDropoutRate is the same for all clients of a hospital at once.
	HospitalDropoutRate float64 `json:"hospital_dropout_rate"`
	// StragglerFraction is the probability that training takes 0.3 to 1.2 periods instead of 0.02 to 0.2. A late upload
	// is still sent.
	StragglerFraction float64 `json:"straggler_fraction"`
	// StartSpread is the number of periods within which each model's first round starts, at a uniform time.
	StartSpread float64 `json:"start_spread"`
	// DirectTransactions are Poisson arrivals, each on 1 to MaxPatientCount hot patients, drawn with weight 1 / (index
	// + 1). An abandoned one is left to its 30 s timeout.
	DirectTransactions DirectTransactions `json:"direct_transactions"`
	Faults             []Fault            `json:"faults"`
	PassCriteria       PassCriteria       `json:"pass_criteria"`
}

// ModelGroup is a number of models with the same settings.
type ModelGroup struct {
	ModelCount int `json:"model_count"`
	// CohortSize counts patients of the model's hospitals. 80% of the hot patients, but at most half of the cohort, are
	// fixed members. The rest are a window on the model's own cyclic permutation of the other patients.
	CohortSize int `json:"cohort_size"`
	// CohortChurn is the fraction of that window that each round replaces.
	CohortChurn float64 `json:"cohort_churn"`
	// ClientCount places one client at each of that many random hospitals, and any further clients by hospital weight.
	// A hospital's patients are split among its clients.
	ClientCount     int     `json:"client_count"`
	ParameterCount  int     `json:"parameter_count"`
	Period          Seconds `json:"period_s"`
	NoiseMultiplier float64 `json:"noise_multiplier"`
	// SamplingRate is the probability that a member is named in a round. This sample is public and saves no budget: the
	// study's secret rate is 1.
	SamplingRate float64 `json:"sampling_rate"`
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
// other than hospital_count and sites.
func Parse(text []byte) (*Workload, error) {
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("the workload exceeds %d bytes", maxFileBytes)
	}
	workload := &Workload{HospitalCount: defaultHospitalCount}
	if err := decodeObject(text, workload, "hospital_count", "sites"); err != nil {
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
