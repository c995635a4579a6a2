// Package report computes a run's figures from its history, and compares them with the workload's
// pass criteria.
package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/bench/breakdown"
	"github.com/pomona-consortium/pomona/internal/verify/bench/checker"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/population"
	"github.com/pomona-consortium/pomona/internal/verify/bench/soak"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

// Report is the JSON report. docs/contributor/benchmarks.md defines its terms. A figure without samples is nil.
type Report struct {
	Passed bool `json:"passed"`
	// Violations lists the failed checks, and UnmetCriteria the failed thresholds.
	Violations     []string `json:"violations"`
	ViolationCount int      `json:"violation_count"`
	UnmetCriteria  []string `json:"unmet_criteria"`
	// UncheckedCounts counts, by rule, the cases whose evidence could not be read. A threshold whose
	// figure has no samples counts once, under the key of that figure.
	UncheckedCounts map[string]int `json:"unchecked_counts"`
	// Omissions lists what a run on several machines could not check or measure.
	Omissions []string `json:"omissions,omitempty"`

	ScheduledRoundCount int `json:"scheduled_round_count"`
	RequiredRoundCount  int `json:"required_round_count"`
	ReleasedRoundCount  int `json:"released_round_count"`
	TransactionCount    int `json:"transaction_count"`
	BudgetReadCount     int `json:"budget_read_count"`
	// ReplayCount counts the replayed joins, uploads and transactions that the service answered.
	ReplayCount int `json:"replay_count"`

	// OnTimeFraction is of the required rounds outside fault windows.
	OnTimeFraction *float64 `json:"on_time_fraction"`
	// FaultOnTimeFractions has one value for each fault, of the required rounds that start in its window.
	FaultOnTimeFractions []*float64 `json:"fault_on_time_fractions"`
	// AdmissionFraction is of the named patients whose allowance covered the cost: the lower of the values for hot and
	// other patients. A client that misses the join counts as denied. A faulty shard is left out during its window.
	AdmissionFraction *float64 `json:"admission_fraction"`
	// P50OverheadSeconds and P99OverheadSeconds are of the released rounds outside fault windows.
	P50OverheadSeconds *float64 `json:"p50_overhead_s"`
	P99OverheadSeconds *float64 `json:"p99_overhead_s"`
	// P50RoundSeconds and P99RoundSeconds are from the scheduled start of those rounds until their version was read.
	P50RoundSeconds *float64 `json:"p50_round_s"`
	P99RoundSeconds *float64 `json:"p99_round_s"`
	// SurvivorsPerRound is the mean of those rounds. OmittedClientCount counts, in all released rounds, the other clients whose upload
	// was ready before the upload deadline.
	SurvivorsPerRound  *float64 `json:"survivors_per_round"`
	OmittedClientCount int      `json:"omitted_client_count"`
	// DirectP99Millis is from the scheduled arrival to the commit or denial, outside fault windows. A failure counts as
	// at least 10 s.
	DirectP99Millis *float64 `json:"direct_p99_ms"`
	// FaultP99OverheadSeconds is of the rounds that start in a fault window.
	FaultP99OverheadSeconds *float64 `json:"fault_p99_overhead_s"`
	// InterruptedRoundCount counts the rounds that had a fault's onset in their period and were not on time.
	InterruptedRoundCount int `json:"interrupted_round_count"`
	// MaxOrphanSeconds is the longest time that check 4 measured.
	MaxOrphanSeconds float64 `json:"max_orphan_reservation_s"`
	// JoinP99Seconds is from the scheduled start until a client sent the last try of its join, outside fault windows.
	JoinP99Seconds *float64 `json:"join_p99_s"`
	// BudgetReadP99Millis is outside fault windows. A failed read counts as 2 s.
	BudgetReadP99Millis *float64 `json:"budget_read_p99_ms"`
	// MaxReleaseGapSeconds is the longest interval without any release, from time zero on.
	MaxReleaseGapSeconds *float64 `json:"max_release_gap_s"`
	MinStudyReleaseCount int      `json:"min_study_release_count"`
	// FaultReleaseGapsSeconds has one value for each fault: the longest interval without any release that starts in its
	// window. FaultTransactionGapsSeconds is the same for the commits that owners of transactions received.
	FaultReleaseGapsSeconds     []*float64 `json:"fault_release_gaps_s"`
	FaultTransactionGapsSeconds []*float64 `json:"fault_transaction_gaps_s"`

	// PatientsPerServiceCPUSecond counts the contributors to on-time rounds. The service is all ledger nodes,
	// aggregators and trustees. Its usage includes reads and transactions, and excludes setup.
	PatientsPerServiceCPUSecond *float64 `json:"patients_per_service_cpu_s"`
	// ServiceCPUSecondsPerRound is divided by the released rounds, as is every other figure per round.
	ServiceCPUSecondsPerRound *float64           `json:"service_cpu_s_per_round"`
	RoleCPUSecondsPerRound    map[string]float64 `json:"role_cpu_s_per_round"`
	ProcessCPUSeconds         map[string]float64 `json:"process_cpu_s"`
	RelayCPUSeconds           float64            `json:"relay_cpu_s"`
	GeneratorCPUSeconds       float64            `json:"generator_cpu_s"`
	// PeakServiceMemoryBytes is the sum of each process's peak resident size.
	PeakServiceMemoryBytes uint64   `json:"peak_service_memory_bytes"`
	DiskBytesWritten       uint64   `json:"disk_bytes_written"`
	DiskBytesPerRound      *float64 `json:"disk_bytes_per_round"`
	// WANBytesPerRound counts request and response bodies between hospitals and aggregators. The next two figures are
	// parts of it. A model of up to 16 KiB is announced, not downloaded.
	WANBytesPerRound       *float64 `json:"wan_bytes_per_round"`
	WANUploadBytesPerRound *float64 `json:"wan_upload_bytes_per_round"`
	WANModelBytesPerRound  *float64 `json:"wan_model_bytes_per_round"`
	SchedulingLagP99Millis float64  `json:"scheduling_lag_p99_ms"`

	// PeerMessageCount, SyncCount and LogEntryCount are of the whole ledger, for all of the load. An entry counts once, however
	// many replicas store it. A count is nil if the ledger's release does not export it.
	PeerMessageCount     *float64 `json:"peer_message_count"`
	SyncCount            *float64 `json:"sync_count"`
	LogEntryCount        *float64 `json:"log_entry_count"`
	PeerMessagesPerRound *float64 `json:"peer_messages_per_round"`
	SyncsPerRound        *float64 `json:"syncs_per_round"`
	LogEntriesPerRound   *float64 `json:"log_entries_per_round"`
	// LedgerCPUMillisPerTransaction is all CPU time of the ledger nodes, divided by TransactionCount.
	LedgerCPUMillisPerTransaction *float64 `json:"ledger_cpu_ms_per_transaction"`
	// StealSeconds is the time for which the hypervisor withheld the machine's CPUs. StealFraction is of all their time.
	StealSeconds  float64  `json:"steal_s"`
	StealFraction *float64 `json:"steal_fraction"`

	Soak      *soak.Result         `json:"soak,omitempty"`
	Breakdown *breakdown.Breakdown `json:"breakdown,omitempty"`

	// LateRounds describes the first required rounds that were not on time.
	LateRounds         []string       `json:"late_rounds"`
	RequestErrorCounts map[string]int `json:"request_error_counts"`
}

// Build checks a history and computes its report.
func Build(definition *workload.Workload, record *history.History) *Report {
	result := checker.Check(definition, record)
	if result.HasEligiblePatient == nil {
		return BuildFromParts(definition, record, result, nil)
	}
	models := population.ListModels(definition)
	report := BuildFromParts(definition, record, result, ListRounds(definition, record, models))
	report.Breakdown = breakdown.Build(definition, record, breakdown.ListTimelines(record, models))
	return report
}

// BuildFromParts computes the report of a history that has been checked. It modifies rounds, and
// reads no model of record except in a soak run.
func BuildFromParts(definition *workload.Workload, record *history.History, result checker.Result, rounds []Round) *Report {
	report := &Report{
		Violations:             []string{},
		ViolationCount:         result.ViolationCount,
		UnmetCriteria:          []string{},
		FaultOnTimeFractions:   []*float64{},
		LateRounds:             []string{},
		UncheckedCounts:        map[string]int{},
		RoleCPUSecondsPerRound: map[string]float64{},
		TransactionCount:       len(record.Transactions),
		BudgetReadCount:        len(record.Reads),
		MaxOrphanSeconds:       result.MaxOrphanTime.Seconds(),
		ProcessCPUSeconds:      map[string]float64{},
		RelayCPUSeconds:        record.Usage.RelayCPUTime.Seconds(),
		GeneratorCPUSeconds:    record.Usage.GeneratorCPUTime.Seconds(),
		PeakServiceMemoryBytes: record.Usage.PeakServiceMemoryBytes,
		DiskBytesWritten:       record.Usage.DiskBytesWritten,
		SchedulingLagP99Millis: convertToMillis(record.SchedulingLag.GetQuantile(history.SchedulingLagQuantile)),
		RequestErrorCounts:     record.RequestErrorCounts,
	}
	for name, cpuTime := range record.Usage.ProcessCPUTimes {
		report.ProcessCPUSeconds[name] = cpuTime.Seconds()
	}
	for _, violation := range result.Violations {
		report.Violations = append(report.Violations, violation.String())
	}
	if result.HasEligiblePatient == nil {
		// The history does not fit the workload.
		return report
	}
	for _, count := range []checker.AdmissionCount{result.HotAdmission, result.OtherAdmission} {
		fraction := computeRatio(count.Admitted, count.Eligible)
		if fraction != nil && (report.AdmissionFraction == nil || *fraction < *report.AdmissionFraction) {
			report.AdmissionFraction = fraction
		}
	}
	for index, round := range rounds {
		rounds[index].IsRequired = round.IsRequired && result.HasEligiblePatient[round.ModelIndex][round.RoundIndex]
	}
	report.addRoundFigures(record, rounds)
	report.addTransactionFigures(record)
	report.addUsageFigures(record.Usage)
	report.addGapFigures(definition, record, rounds)
	report.addReadFigures(record)
	report.applyCriteria(definition.PassCriteria)
	report.applyCoverage(result)
	if record.Soak != nil {
		result, failures := soak.Evaluate(
			record.Soak.Samples,
			definition.Duration.ToDuration(),
			report.ReleasedRoundCount,
			soak.ComputePermanentBytes(record),
		)
		report.Soak, report.UnmetCriteria = &result, append(report.UnmetCriteria, failures...)
	}
	report.Passed = report.ViolationCount == 0 && len(report.UnmetCriteria) == 0
	return report
}

func isOutsideWindows(faults []history.Fault, begin, end time.Duration) bool {
	return !slices.ContainsFunc(faults, func(fault history.Fault) bool { return fault.IsWindowOpenDuring(begin, end) })
}

// onTimeCount counts required rounds, and those of them that were on time.
type onTimeCount struct{ required, onTime int }

func (count *onTimeCount) addRound(round Round) {
	if round.IsRequired {
		count.required++
		if round.IsOnTime() {
			count.onTime++
		}
	}
}

func (report *Report) addRoundFigures(record *history.History, rounds []Round) {
	const maxLateRoundCount = 50
	var (
		outside                   onTimeCount
		inside                    = make([]onTimeCount, len(record.Faults))
		overheads, faultOverheads []float64
		joinSeconds, roundSeconds []float64
		survivorCount             int
		onTimePatientCount        uint64
	)
	for _, round := range rounds {
		report.ReplayCount += round.ReplayCount
		isOutside, startsInside, isInterrupted := isOutsideWindows(record.Faults, round.Start, round.Deadline), false, false
		if isOutside {
			outside.addRound(round)
			joinSeconds = append(joinSeconds, round.JoinSeconds...)
		}
		for index, fault := range record.Faults {
			if fault.IsWindowOpenDuring(round.Start, round.Start) {
				startsInside = true
				inside[index].addRound(round)
			}
			isInterrupted = isInterrupted || fault.HasOnsetDuring(round.Start, round.Deadline) && !round.IsOnTime()
		}
		if isInterrupted {
			report.InterruptedRoundCount++
		}
		if round.IsRequired {
			report.RequiredRoundCount++
			if !round.IsOnTime() && len(report.LateRounds) < maxLateRoundCount {
				report.LateRounds = append(report.LateRounds, round.Description)
			}
		}
		if round.IsOnTime() {
			onTimePatientCount += round.PatientCount
		}
		if round.ReadableTime == 0 {
			continue
		}
		report.ReleasedRoundCount++
		report.OmittedClientCount += round.OmittedCount
		if isOutside {
			overheads = append(overheads, round.Overhead.Seconds())
			roundSeconds = append(roundSeconds, (round.ReadableTime - round.Start).Seconds())
			survivorCount += round.SurvivorCount
		} else if startsInside {
			faultOverheads = append(faultOverheads, round.Overhead.Seconds())
		}
	}
	report.ScheduledRoundCount = len(rounds)
	report.OnTimeFraction = computeRatio(outside.onTime, outside.required)
	for _, count := range inside {
		report.FaultOnTimeFractions = append(report.FaultOnTimeFractions, computeRatio(count.onTime, count.required))
	}
	report.P50OverheadSeconds, report.P99OverheadSeconds = ComputeQuantile(overheads, 0.5), ComputeQuantile(overheads, 0.99)
	report.P50RoundSeconds, report.P99RoundSeconds = ComputeQuantile(roundSeconds, 0.5), ComputeQuantile(roundSeconds, 0.99)
	report.SurvivorsPerRound = computeRatio(survivorCount, len(roundSeconds))
	report.FaultP99OverheadSeconds = ComputeQuantile(faultOverheads, 0.99)
	report.JoinP99Seconds = ComputeQuantile(joinSeconds, 0.99)
	serviceSeconds, releasedCount := record.Usage.ServiceCPUTime.Seconds(), float64(report.ReleasedRoundCount)
	report.PatientsPerServiceCPUSecond = computeRatio(float64(onTimePatientCount), serviceSeconds)
	report.ServiceCPUSecondsPerRound = computeRatio(serviceSeconds, releasedCount)
	for name, cpuTime := range record.Usage.ProcessCPUTimes {
		if role, _, _ := strings.Cut(name, "-"); releasedCount > 0 {
			report.RoleCPUSecondsPerRound[role] += cpuTime.Seconds() / releasedCount
		}
	}
	report.DiskBytesPerRound = computeRatio(float64(record.Usage.DiskBytesWritten), releasedCount)
	report.WANBytesPerRound = computeRatio(float64(record.Usage.WANBytes), releasedCount)
	report.WANUploadBytesPerRound = computeRatio(float64(record.Usage.WANUploadBytes), releasedCount)
	report.WANModelBytesPerRound = computeRatio(float64(record.Usage.WANModelBytes), releasedCount)
}

// addUsageFigures must follow addRoundFigures, which counts the released rounds.
func (report *Report) addUsageFigures(usage history.Usage) {
	convertCount := func(count uint64) (total, perRound *float64) {
		if count == 0 {
			return nil, nil
		}
		return new(float64(count)), computeRatio(count, uint64(report.ReleasedRoundCount))
	}
	report.PeerMessageCount, report.PeerMessagesPerRound = convertCount(usage.LedgerCounts.PeerMessageCount)
	report.SyncCount, report.SyncsPerRound = convertCount(usage.LedgerCounts.SyncCount)
	report.LogEntryCount, report.LogEntriesPerRound = convertCount(usage.LedgerCounts.LogEntryCount)
	var ledgerCPUTime time.Duration
	for name, cpuTime := range usage.ProcessCPUTimes {
		if strings.HasPrefix(name, "ledger-") {
			ledgerCPUTime += cpuTime
		}
	}
	report.LedgerCPUMillisPerTransaction = computeRatio(convertToMillis(ledgerCPUTime), float64(report.TransactionCount))
	report.StealSeconds = usage.StealTime.Seconds()
	report.StealFraction = computeRatio(report.StealSeconds, usage.MachineTime.Seconds())
}

// addReadFigures counts a read that failed with its whole timeout.
func (report *Report) addReadFigures(record *history.History) {
	var latencies []float64
	addRead := func(begin, end time.Duration) {
		if isOutsideWindows(record.Faults, begin, end) {
			latencies = append(latencies, convertToMillis(end-begin))
		}
	}
	for _, read := range record.Reads {
		addRead(read.BeginTime, read.EndTime)
	}
	for _, begin := range record.FailedReadTimes {
		addRead(begin, begin+history.ReadTimeout)
	}
	report.BudgetReadP99Millis = ComputeQuantile(latencies, 0.99)
}

// applyCoverage makes the run invalid if the checks had too little evidence.
func (report *Report) applyCoverage(result checker.Result) {
	for index, coverage := range result.Coverage {
		rule := checker.Rule(index)
		if coverage.UncheckedCount > 0 {
			report.UncheckedCounts[rule.String()] = coverage.UncheckedCount
		}
		if maxCount := rule.GetMaxUncheckedCount(coverage); coverage.UncheckedCount > maxCount {
			report.UnmetCriteria = append(report.UnmetCriteria, fmt.Sprintf(
				"the run is invalid: rule %s went unchecked in %d of %d cases, expected at most %d",
				rule, coverage.UncheckedCount, coverage.UncheckedCount+coverage.CheckedCount, maxCount))
		}
	}
	if report.RequiredRoundCount > 0 && report.ReleasedRoundCount == 0 {
		report.UnmetCriteria = append(report.UnmetCriteria,
			"the run is invalid: released_round_count is 0, expected at least 1 for checks 2, 3, 6 and 7")
	}
}

func (report *Report) addTransactionFigures(record *history.History) {
	for _, transaction := range record.Transactions {
		if transaction.Replay != nil {
			report.ReplayCount++
		}
	}
	report.DirectP99Millis = ComputeDirectP99Millis(record, 0, math.MaxInt64)
}

// ComputeOnTimeFraction covers the required rounds that start from begin up to end, outside fault windows.
func ComputeOnTimeFraction(faults []history.Fault, rounds []Round, begin, end time.Duration) *float64 {
	var count onTimeCount
	for _, round := range rounds {
		if begin <= round.Start && round.Start < end && isOutsideWindows(faults, round.Start, round.Deadline) {
			count.addRound(round)
		}
	}
	return computeRatio(count.onTime, count.required)
}

// ComputeDirectP99Millis covers the transactions that arrive from begin up to end, outside fault windows.
// One that failed counts with at least history.TransactionRetryTime, however soon it was refused.
func ComputeDirectP99Millis(record *history.History, begin, end time.Duration) *float64 {
	var latencies []float64
	for _, transaction := range record.Transactions {
		isCounted := !transaction.IsAbandoned && begin <= transaction.ScheduledTime && transaction.ScheduledTime < end
		if isCounted && isOutsideWindows(record.Faults, transaction.ScheduledTime, transaction.FinishTime) {
			latency := transaction.FinishTime - transaction.ScheduledTime
			if !transaction.IsDecidedForOwner() {
				latency = max(latency, history.TransactionRetryTime)
			}
			latencies = append(latencies, convertToMillis(latency))
		}
	}
	return ComputeQuantile(latencies, 0.99)
}

func (report *Report) applyCriteria(criteria workload.PassCriteria) {
	isComparable := func(key string, value, limit *float64) bool {
		if value == nil && limit != nil {
			report.UncheckedCounts[key] = 1
		}
		return value != nil && limit != nil
	}
	requireAtLeast := func(key string, value, limit *float64) {
		if isComparable(key, value, limit) && *value < *limit {
			report.UnmetCriteria = append(report.UnmetCriteria, fmt.Sprintf("%s is %.6g, expected at least %v", key, *value, *limit))
		}
	}
	requireAtMost := func(key string, value, limit *float64) {
		if isComparable(key, value, limit) && *value > *limit {
			report.UnmetCriteria = append(report.UnmetCriteria, fmt.Sprintf("%s is %.6g, expected at most %v", key, *value, *limit))
		}
	}
	requireAtLeast("on_time_fraction", report.OnTimeFraction, criteria.MinOnTimeFraction)
	for index, fraction := range report.FaultOnTimeFractions {
		requireAtLeast(fmt.Sprintf("fault_on_time_fractions[%d]", index), fraction, criteria.MinFaultOnTimeFraction)
	}
	requireAtLeast("admission_fraction", report.AdmissionFraction, criteria.MinAdmissionFraction)
	requireAtMost("p99_overhead_s", report.P99OverheadSeconds, criteria.MaxP99OverheadSeconds)
	requireAtMost("direct_p99_ms", report.DirectP99Millis, criteria.MaxDirectP99Millis)
	requireAtMost(
		"the run is invalid: scheduling_lag_p99_ms",
		&report.SchedulingLagP99Millis,
		new(convertToMillis(history.MaxSchedulingLag)),
	)
}

func computeRatio[Number int | uint64 | float64](numerator, denominator Number) *float64 {
	if denominator == 0 {
		return nil
	}
	return new(float64(numerator) / float64(denominator))
}

// ComputeQuantile sorts values and returns the one of nearest rank, or nil if there are none.
func ComputeQuantile(values []float64, quantile float64) *float64 {
	if len(values) == 0 {
		return nil
	}
	slices.Sort(values)
	return new(values[int(math.Ceil(quantile*float64(len(values))))-1])
}

func convertToMillis(duration time.Duration) float64 {
	return float64(duration) / float64(time.Millisecond)
}
