package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	maxDuration        = 7 * 24 * 3600
	maxPatientCount    = 1 << 30
	maxHospitalCount   = 10_000
	maxModelCount      = 100_000
	maxClientCount     = 1 << 15
	maxLedgerNodeCount = 256
	maxClassCount      = 256
	// maxAllowance keeps a capacity below 2^63 units.
	maxAllowance = 1000
	// minCost is 1,000 units, so that rounding a cost to whole units stays below 1%.
	minCost = 1000 / UnitsPerRho
)

func (workload *Workload) validateFields() error {
	if err := cmp.Or(
		checkOptionalRange("core_count", workload.CoreCount, 1, 1024),
		checkRange("duration_s", workload.Duration, 0.001, maxDuration),
		checkRange("patient_count", workload.PatientCount, 1, maxPatientCount),
		// Four trustees need four hospitals.
		checkRange("hospital_count", workload.HospitalCount, 4, maxHospitalCount),
		checkRange("hospital_zipf_exponent", workload.HospitalZipfExponent, 0, 10),
		checkRange("multi_hospital_fraction", workload.MultiHospitalFraction, 0, 1),
		checkRange("hot_patient_count", workload.HotPatientCount, 0, workload.PatientCount),
		checkChoice("patient_id_layout", workload.PatientIDLayout, LayoutByHospital, LayoutShuffled, LayoutSparse),
		checkRange("client_dropout_rate", workload.ClientDropoutRate, 0, 1),
		checkRange("hospital_dropout_rate", workload.HospitalDropoutRate, 0, 1),
		checkRange("straggler_fraction", workload.StragglerFraction, 0, 1),
		checkRange("start_spread", workload.StartSpread, 0, 1000),
		addFieldName("sites", workload.Sites.validateFields()),
		validateClasses(workload.AllowanceClasses),
		addFieldName("direct_transactions", workload.DirectTransactions.validateFields(workload.HotPatientCount)),
		addFieldName("pass_criteria", workload.PassCriteria.validateFields()),
	); err != nil {
		return err
	}
	modelCount := 0
	for index, group := range workload.ModelGroups {
		if err := group.validateFields(workload.PatientCount); err != nil {
			return fmt.Errorf("model_groups[%d]: %w", index, err)
		}
		modelCount += group.ModelCount
	}
	if err := checkRange("the total model_count", modelCount, 0, maxModelCount); err != nil {
		return err
	}
	for index, fault := range workload.Faults {
		if err := fault.validateFields(workload, modelCount); err != nil {
			return fmt.Errorf("faults[%d]: %w", index, err)
		}
	}
	return nil
}

func validateClasses(classes []AllowanceClass) error {
	if err := checkRange("the length of allowance_classes", len(classes), 1, maxClassCount); err != nil {
		return err
	}
	fractionSum := 0.0
	for index, class := range classes {
		if err := cmp.Or(
			checkRange("fraction", class.Fraction, 0, 1),
			checkRange("allowance", class.Allowance, 0, maxAllowance),
			checkRange("max_prior_spend", class.MaxPriorSpend, 0, class.Allowance),
			checkRange("min_prior_spend", class.MinPriorSpend, 0, class.MaxPriorSpend),
		); err != nil {
			return fmt.Errorf("allowance_classes[%d]: %w", index, err)
		}
		fractionSum += class.Fraction
	}
	if math.Abs(fractionSum-1) > 1e-6 {
		return fmt.Errorf("the fractions of allowance_classes add up to %v, expected 1", fractionSum)
	}
	return nil
}

func (group ModelGroup) validateFields(patientCount int) error {
	return cmp.Or(
		checkRange("model_count", group.ModelCount, 0, maxModelCount),
		checkRange("cohort_size", group.CohortSize, 1, patientCount),
		checkRange("cohort_churn", group.CohortChurn, 0, 1),
		checkRange("client_count", group.ClientCount, 1, maxClientCount),
		checkRange("parameter_count", group.ParameterCount, SignalCoordinateCount, 1<<26),
		checkRange("period_s", group.Period, 0.1, maxDuration),
		checkRange("noise_multiplier", group.NoiseMultiplier, 0.01, math.Sqrt(1/(2*minCost))),
		checkRange("sampling_rate", group.SamplingRate, 0, 1),
	)
}

func (direct DirectTransactions) validateFields(hotPatientCount int) error {
	if direct.RatePerSecond == 0 {
		return nil
	}
	return cmp.Or(
		checkRange("rate_per_s", direct.RatePerSecond, 0, 1e6),
		checkRange("max_patient_count", direct.MaxPatientCount, 1, hotPatientCount),
		checkRange("cost", direct.Cost, minCost, maxAllowance),
		checkRange("abandon_fraction", direct.AbandonFraction, 0, 1),
	)
}

func (criteria PassCriteria) validateFields() error {
	return cmp.Or(
		checkOptionalRange("min_on_time_fraction", criteria.MinOnTimeFraction, 0, 1),
		checkOptionalRange("min_fault_on_time_fraction", criteria.MinFaultOnTimeFraction, 0, 1),
		checkOptionalRange("min_admission_fraction", criteria.MinAdmissionFraction, 0, 1),
		checkOptionalRange("max_p99_overhead_s", criteria.MaxP99OverheadSeconds, 0, math.Inf(1)),
		checkOptionalRange("max_direct_p99_ms", criteria.MaxDirectP99Millis, 0, math.Inf(1)),
	)
}

func checkRange[Value cmp.Ordered](name string, value, minValue, maxValue Value) error {
	if value < minValue || value > maxValue {
		return fmt.Errorf("%s is %v, expected %v to %v", name, value, minValue, maxValue)
	}
	return nil
}

func checkOptionalRange[Value cmp.Ordered](name string, value *Value, minValue, maxValue Value) error {
	if value == nil {
		return nil
	}
	return checkRange(name, *value, minValue, maxValue)
}

func checkChoice[Value ~string](name string, value Value, choices ...Value) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("%s is %q, expected one of %q", name, value, choices)
	}
	return nil
}

func addFieldName(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
