package overload

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// The names of the jobs.
const (
	// JobRounds runs one round of a study with a large cohort, from its opening to its release.
	JobRounds = "rounds"
	// JobLargeTransactions reserves and commits a large patient set.
	JobLargeTransactions = "large-transactions"
	// JobTransactions reserves and commits a few tokens.
	JobTransactions = "transactions"
	// JobReads reads one patient's budget with its statement.
	JobReads = "reads"
	// JobStatements reads the statement of a patient whom rounds have charged, which searches the charge log.
	JobStatements = "statements"
	// JobEnrollment enrolls a batch of tokens.
	JobEnrollment = "enrollment"
	// JobDownloads downloads a model from the ledger.
	JobDownloads = "downloads"
	// JobBatchLarge and JobBatchSmall keep a fixed number of transactions in progress for one step.
	JobBatchLarge, JobBatchSmall = "batch-large", "batch-small"
)

// jobDefinition holds a job's constants, and the defaults of its Options.
type jobDefinition struct {
	patientCount, operationSize, ledgerCoreCount int
	// callerCounts are the numbers of closed-loop callers among which the capacity is searched. A batch
	// job has exactly one.
	callerCounts []int
	callTimeout  time.Duration
}

var (
	smallCallerCounts = []int{16, 64, 256, 1024, 4096}
	largeCallerCounts = []int{2, 4, 8, 16, 32}
	jobDefinitions    = map[string]jobDefinition{
		JobRounds:            {12_000_000, 3_000_000, 1, largeCallerCounts[1:], roundPeriod},
		JobLargeTransactions: {12_000_000, 3_000_000, 1, largeCallerCounts, 5 * time.Second},
		JobTransactions:      {20_000, 100, 1, smallCallerCounts, 5 * time.Second},
		JobReads:             {200_000, 1, 1, smallCallerCounts, 5 * time.Second},
		JobStatements:        {200_000, 100_000, 1, smallCallerCounts, 5 * time.Second},
		JobEnrollment:        {200_000, 200, 1, smallCallerCounts[:4], 5 * time.Second},
		JobDownloads:         {1, 1_000_000, 1, largeCallerCounts, 5 * time.Second},
		JobBatchLarge:        {2_000_000, 1_000_000, 3, []int{32}, 30 * time.Second},
		JobBatchSmall:        {20_000, 10, 3, []int{20_000}, 30 * time.Second},
	}
)

// Options define a run.
type Options struct {
	Job  string `json:"job"`
	Seed uint64 `json:"seed"`
	// PatientCount is the number of patients of the hospital that sends the job.
	PatientCount int `json:"patient_count"`
	// OperationSize is the number of patients in one operation, or of parameters in a download.
	OperationSize   int           `json:"operation_size"`
	LedgerCoreCount int           `json:"ledger_core_count"`
	StepDuration    time.Duration `json:"-"`
	// StudyCount bounds the rate of JobRounds, at that many rounds in each roundPeriod. JobStatements
	// first releases that many rounds.
	StudyCount int `json:"-"`
	// HasAggregatorKill and HasLeaderKill add these faults to the step with the highest load.
	HasAggregatorKill bool `json:"kill_aggregator"`
	HasLeaderKill     bool `json:"kill_ledger_leader"`
}

// ApplyDefaults replaces each zero size with the job's default, and names the first field that is out of range.
func (options *Options) ApplyDefaults() error {
	job, found := jobDefinitions[options.Job]
	if !found {
		return fmt.Errorf("job is %q, expected one of %q", options.Job, slices.Sorted(maps.Keys(jobDefinitions)))
	}
	options.PatientCount = cmp.Or(options.PatientCount, job.patientCount)
	options.OperationSize = cmp.Or(options.OperationSize, job.operationSize)
	options.LedgerCoreCount = cmp.Or(options.LedgerCoreCount, job.ledgerCoreCount)
	if options.Job == JobStatements {
		options.StudyCount = cmp.Or(options.StudyCount, statementStudyCount)
	}
	options.StudyCount = cmp.Or(options.StudyCount, defaultStudyCount)
	switch size := options.OperationSize; {
	case options.PatientCount < 1:
		return fmt.Errorf("patient count is %d, expected at least 1", options.PatientCount)
	case size < 1 || size > options.PatientCount && options.Job != JobDownloads:
		return fmt.Errorf("operation size is %d, expected 1 to the patient count, %d", size, options.PatientCount)
	case options.LedgerCoreCount < 1:
		return fmt.Errorf("ledger core count is %d, expected at least 1", options.LedgerCoreCount)
	case options.StepDuration < minStepDuration:
		return fmt.Errorf("step duration is %v, expected at least %v", options.StepDuration, minStepDuration)
	}
	return nil
}

const defaultStudyCount, statementStudyCount = 900, 32

// minStepDuration gives each step at least one sample of the service's memory.
const minStepDuration = 2 * time.Second

func (options *Options) isBatch() bool {
	return options.Job == JobBatchLarge || options.Job == JobBatchSmall
}

// stepKind is the purpose of a step.
type stepKind string

const (
	stepSearch   stepKind = "search"
	stepCapacity stepKind = "capacity"
	stepOverload stepKind = "overload"
	stepRecovery stepKind = "recovery"
	stepBatch    stepKind = "batch"
)

// planSteps returns the steps without their measurements. Their times do not depend on the service,
// so that the bystanders' workload and its faults can be fixed beforehand.
func (options *Options) planSteps() []Step {
	duration := options.StepDuration
	if options.isBatch() {
		return []Step{{Kind: stepBatch, End: duration}}
	}
	steps := []Step{
		{Kind: stepSearch, End: duration / 2},
		{Kind: stepCapacity, LoadFactor: 1},
		{Kind: stepOverload, LoadFactor: 2},
		{Kind: stepOverload, LoadFactor: 5},
		{Kind: stepOverload, LoadFactor: 10},
		{Kind: stepRecovery, LoadFactor: 0.5},
	}
	for index := 1; index < len(steps); index++ {
		steps[index].Begin, steps[index].End = steps[index-1].End, steps[index-1].End+duration
	}
	return steps
}

// hasFaultsIn reports whether processes are killed in step.
func (options *Options) hasFaultsIn(step Step) bool {
	return (options.HasAggregatorKill || options.HasLeaderKill) && (step.Kind == stepBatch || step.LoadFactor == 10)
}

const (
	bystanderHospitalCount          = 12
	bystanderTransactionClientCount = 4
	bystanderParameterCount         = 2000
	// bystanderReadInterval gives 20 reads a second. The standard 500 would take much of a one-core ledger.
	bystanderReadInterval = 50 * time.Millisecond
)

// planBystanders returns the other hospitals' workload: 60 rounds and 1,200 transactions a minute.
func (options *Options) planBystanders() *workload.Workload {
	steps := options.planSteps()
	definition := &workload.Workload{
		Seed: options.Seed, Duration: workload.Seconds(steps[len(steps)-1].End.Seconds()),
		PatientCount: 50_000, HospitalCount: bystanderHospitalCount, MultiHospitalFraction: 0.2, HotPatientCount: 500,
		PatientIDLayout: workload.LayoutSparse,
		AllowanceClasses: []workload.AllowanceClass{
			{Fraction: 0.02},
			{Fraction: 0.88, Allowance: 100, MaxPriorSpend: 1},
			{Fraction: 0.1, Allowance: 0.3, MinPriorSpend: 0.1, MaxPriorSpend: 0.3},
		},
		ModelGroups: []workload.ModelGroup{{
			ModelCount: 5, CohortSize: 10_000, CohortChurn: 0.1, ClientCount: 16, ParameterCount: bystanderParameterCount,
			Period: 5, NoiseMultiplier: 9, SamplingRate: 1,
		}},
		ClientDropoutRate: 0.02, StartSpread: 1, Faults: []workload.Fault{},
		DirectTransactions: workload.DirectTransactions{
			RatePerSecond: 20, MaxPatientCount: 5, Cost: 0.0002, AbandonFraction: 0.02,
		},
	}
	for _, step := range steps {
		if !options.hasFaultsIn(step) {
			continue
		}
		addKill := func(kind workload.TargetKind, delay time.Duration, trigger workload.Trigger) {
			definition.Faults = append(definition.Faults, workload.Fault{
				At: workload.Seconds((step.Begin + delay).Seconds()), Target: workload.Target{Kind: kind},
				Action: workload.ActionKill, Duration: workload.Seconds(options.StepDuration.Seconds() / 4), Trigger: trigger,
			})
		}
		// The aggregator is killed while it holds a reservation, and then the leader that must expire it.
		if options.HasAggregatorKill {
			addKill(workload.TargetAggregator, options.StepDuration/6, workload.TriggerAfterAdmission)
		}
		if options.HasLeaderKill {
			addKill(workload.TargetDecisionLeader, options.StepDuration/4, workload.TriggerTime)
		}
	}
	return definition
}
