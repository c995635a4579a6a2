package overload

import (
	"fmt"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/report"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// The targets.
const (
	minGoodputFraction = 0.85
	minOnTimeFraction  = 0.95
	maxMemoryRatio     = 1.5
	maxRecoveryTime    = 10 * time.Second
	maxOrphanTime      = 45 * time.Second

	minBatchOnTimeFraction  = 0.99
	maxBatchDirectP99Millis = 250

	// A goodput above maxGoodputFraction shows that the lowest overload step was below the true capacity.
	maxGoodputFraction = 2
)

// Step is an interval with one level of load. A figure without samples is nil.
type Step struct {
	Kind stepKind `json:"kind"`
	// LoadFactor is the offered load as a multiple of the capacity.
	LoadFactor float64       `json:"load_factor,omitempty"`
	Begin, End time.Duration `json:"-"`
	// CallerCount is set in a closed-loop step.
	CallerCount      int     `json:"caller_count,omitempty"`
	OfferedPerSecond float64 `json:"offered_per_s"`
	GoodputPerSecond float64 `json:"goodput_per_s"`
	// P99Millis is of the successful operations.
	P99Millis *float64 `json:"p99_ms"`
	// BystanderOnTimeFraction is the lowest of the overloaded steps.
	BystanderOnTimeFraction  *float64 `json:"bystander_on_time_fraction"`
	BystanderDirectP99Millis *float64 `json:"bystander_direct_p99_ms"`
	PeakServiceMemoryBytes   uint64   `json:"peak_service_memory_bytes"`
	// LedgerCPURate is the ledger's CPU seconds per second. It shows when other programs took its cores.
	LedgerCPURate *float64 `json:"ledger_cpu_s_per_s"`
}

func (step *Step) addResourceFigures(resources []history.ResourceSample) {
	resources = slices.DeleteFunc(slices.Clone(resources), func(sample history.ResourceSample) bool {
		return !step.containsTime(sample.Time)
	})
	for index, sample := range resources {
		step.PeakServiceMemoryBytes = max(step.PeakServiceMemoryBytes, sample.MemoryBytes)
		if first := resources[0]; index > 0 {
			step.LedgerCPURate = new(float64(sample.LedgerCPUTime-first.LedgerCPUTime) / float64(sample.Time-first.Time))
		}
	}
}

func (step Step) containsTime(instant time.Duration) bool {
	return step.Begin <= instant && instant < step.End
}

// Report is the JSON report. docs/contributor/benchmarks.md lists the targets. A figure without samples is nil, and
// fails its target. A run is invalid if the job lagged by over 250 ms at p99, if a step's goodput was over twice the
// capacity, or if most sampled transactions could not be read. The goodput and rounds of a step in which a process
// is killed are reported, and not judged.
type Report struct {
	Options
	StepSeconds   float64  `json:"step_s"`
	Passed        bool     `json:"passed"`
	Violations    []string `json:"violations"`
	UnmetCriteria []string `json:"unmet_criteria"`

	CapacityPerSecond float64 `json:"capacity_per_s"`
	// GoodputFractions are of CapacityPerSecond, at 2, 5, 10 and 0.5 times that load.
	GoodputFractions        []float64 `json:"goodput_fractions"`
	BystanderOnTimeFraction *float64  `json:"bystander_on_time_fraction"`
	// RecoverySeconds is from the fall of the load to the last late round's start, or to the end of the last second in
	// which over 5% of arrivals failed or were slow: above 1 s and twice the p99 at capacity. It is nil unless the
	// step's last quarter is normal.
	RecoverySeconds *float64 `json:"recovery_s"`
	// MaxOrphanSeconds is the time of check 4, for the bystanders and for up to 10 of the job's failed transactions a
	// second.
	MaxOrphanSeconds       float64 `json:"max_orphan_reservation_s"`
	PeakServiceMemoryBytes uint64  `json:"peak_service_memory_bytes"`
	// MemoryRatio is the service's peak resident memory after the capacity step, divided by that within it.
	MemoryRatio *float64 `json:"memory_ratio"`

	Steps                  []Step         `json:"steps"`
	SchedulingLagP99Millis float64        `json:"scheduling_lag_p99_ms"`
	OrphanSampleCount      int            `json:"orphan_sample_count"`
	UncheckedOrphanCount   int            `json:"unchecked_orphan_count"`
	OperationErrorCounts   map[string]int `json:"operation_error_counts"`
	Bystanders             *report.Report `json:"bystanders"`
}

func buildReport(
	options Options, load LoadResult, resources []history.ResourceSample,
	definition *workload.Workload, record *history.History,
) *Report {
	bystanders := report.Build(definition, record)
	result := &Report{
		Options: options, StepSeconds: options.StepDuration.Seconds(), Steps: load.Steps, Bystanders: bystanders,
		Violations:             append(slices.Clone(bystanders.Violations), load.Violations...),
		UnmetCriteria:          slices.Clone(bystanders.UnmetCriteria),
		GoodputFractions:       []float64{},
		MaxOrphanSeconds:       max(bystanders.MaxOrphanSeconds, load.Orphans.MaxTime.Seconds()),
		SchedulingLagP99Millis: 1000 * load.SchedulingLagP99.Seconds(),
		OrphanSampleCount:      load.Orphans.SampleCount,
		UncheckedOrphanCount:   load.Orphans.UncheckedCount,
		OperationErrorCounts:   load.ErrorCounts,
	}
	rounds := report.ListRounds(definition, record, population.ListModels(definition))
	for index := range result.Steps {
		step := &result.Steps[index]
		step.BystanderOnTimeFraction = report.ComputeOnTimeFraction(record.Faults, rounds, step.Begin, step.End)
		step.BystanderDirectP99Millis = report.ComputeDirectP99Millis(record, step.Begin, step.End)
		step.addResourceFigures(resources)
		if step.Kind == stepRecovery {
			result.RecoverySeconds = computeRecoverySeconds(*step, load.RecoveryTime, rounds)
		}
	}
	result.summarizeSteps()
	result.applyTargets()
	return result
}

// computeRecoverySeconds extends the job's recoveryTime to the start of the bystanders' last late round.
// It returns nil unless at least the last quarter of the step was normal.
func computeRecoverySeconds(step Step, recoveryTime time.Duration, rounds []report.Round) *float64 {
	for _, round := range rounds {
		if round.IsRequired && !round.IsOnTime() {
			recoveryTime = max(recoveryTime, round.Start-step.Begin)
		}
	}
	if recoveryTime > (step.End-step.Begin)*3/4 {
		return nil
	}
	return new(recoveryTime.Seconds())
}

// summarizeSteps computes the figures of the whole run from those of its steps.
func (result *Report) summarizeSteps() {
	var capacityMemoryBytes, overloadMemoryBytes uint64
	for _, step := range result.Steps {
		result.PeakServiceMemoryBytes = max(result.PeakServiceMemoryBytes, step.PeakServiceMemoryBytes)
		if step.Kind == stepCapacity {
			result.CapacityPerSecond, capacityMemoryBytes = step.GoodputPerSecond, step.PeakServiceMemoryBytes
		} else if result.CapacityPerSecond > 0 {
			result.GoodputFractions = append(result.GoodputFractions, step.GoodputPerSecond/result.CapacityPerSecond)
			overloadMemoryBytes = max(overloadMemoryBytes, step.PeakServiceMemoryBytes)
		}
		fraction, lowest := step.BystanderOnTimeFraction, result.BystanderOnTimeFraction
		isOverloaded := step.Kind == stepOverload || step.Kind == stepBatch
		if isOverloaded && fraction != nil && (lowest == nil || *fraction < *lowest) {
			result.BystanderOnTimeFraction = fraction
		}
	}
	if capacityMemoryBytes > 0 && overloadMemoryBytes > 0 {
		result.MemoryRatio = new(float64(overloadMemoryBytes) / float64(capacityMemoryBytes))
	}
}

func (result *Report) addUnmetCriterion(format string, arguments ...any) {
	result.UnmetCriteria = append(result.UnmetCriteria, fmt.Sprintf(format, arguments...))
}

func (result *Report) requireAtLeast(key string, value *float64, limit float64) {
	if value == nil || !(*value >= limit) {
		result.addUnmetCriterion("%s is %s, expected at least %v", key, report.FormatFigure("%.4g", value), limit)
	}
}

func (result *Report) requireAtMost(key string, value *float64, limit float64) {
	if value == nil || !(*value <= limit) {
		result.addUnmetCriterion("%s is %s, expected at most %v", key, report.FormatFigure("%.4g", value), limit)
	}
}

// applyTargets sets UnmetCriteria and Passed.
func (result *Report) applyTargets() {
	for _, step := range result.Steps {
		switch suffix := fmt.Sprintf(" at %v times capacity", step.LoadFactor); {
		case result.hasFaultsIn(step):
			// An election and a catch-up cost goodput and rounds. The targets of the whole run still apply.
		case step.Kind == stepBatch:
			result.requireAtLeast("bystander_on_time_fraction", step.BystanderOnTimeFraction, minBatchOnTimeFraction)
			result.requireAtMost("bystander_direct_p99_ms", step.BystanderDirectP99Millis, maxBatchDirectP99Millis)
		case step.Kind == stepOverload:
			fraction := new(step.GoodputPerSecond / result.CapacityPerSecond)
			result.requireAtLeast("goodput_fraction"+suffix, fraction, minGoodputFraction)
			result.requireAtMost("the run is invalid: goodput_fraction"+suffix, fraction, maxGoodputFraction)
			result.requireAtLeast("bystander_on_time_fraction"+suffix, step.BystanderOnTimeFraction, minOnTimeFraction)
		}
	}
	if !result.isBatch() {
		result.requireAtMost("memory_ratio", result.MemoryRatio, maxMemoryRatio)
		result.requireAtMost("recovery_s", result.RecoverySeconds, maxRecoveryTime.Seconds())
	}
	result.requireAtMost("max_orphan_reservation_s", &result.MaxOrphanSeconds, maxOrphanTime.Seconds())
	result.requireAtMost("the run is invalid: the job's scheduling_lag_p99_ms",
		&result.SchedulingLagP99Millis, float64(history.MaxSchedulingLag.Milliseconds()))
	result.requireAtMost("the run is invalid: unchecked_orphan_count",
		new(float64(result.UncheckedOrphanCount)), float64(result.OrphanSampleCount/2))
	result.Passed = len(result.Violations) == 0 && len(result.UnmetCriteria) == 0
}
