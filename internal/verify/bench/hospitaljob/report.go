package hospitaljob

import (
	"fmt"
	"strings"
)

// The criteria of a run.
const (
	minOnTimeFraction = 0.99
	maxMemoryBytes    = 12e9
)

const maxCauseCount = 5

// Memory is that of the agent and all of its descendants. A page that several processes share counts once.
type Memory struct {
	// TotalBytes is the sum of the proportional set sizes and the page tables.
	TotalBytes     uint64 `json:"total_bytes"`
	AgentBytes     uint64 `json:"agent_bytes"`
	PageTableBytes uint64 `json:"page_table_bytes"`
	ProcessCount   int    `json:"process_count"`
}

// Report is the result of a run.
type Report struct {
	Options        Options `json:"options"`
	ParameterCount int     `json:"parameter_count"`
	// StartSeconds is from the first approval until every program waits for its first round, or until that round.
	StartSeconds float64 `json:"start_seconds"`
	// A round is on time if it is released within its period, with all of the hospital's patients.
	ScheduledCount int    `json:"scheduled_round_count"`
	OnTimeCount    int    `json:"on_time_round_count"`
	PeakMemory     Memory `json:"peak_memory"`
	// These are means for one study's round. AccountMs is the time for which the account is locked. Its sync overlaps training.
	AgentCPUMs    float64 `json:"agent_cpu_ms"`
	ProgramCPUMs  float64 `json:"program_cpu_ms"`
	AccountMs     float64 `json:"account_ms"`
	AccountSyncMs float64 `json:"account_sync_ms"`
	// AccountShare is AccountMs over the CPU time of the agent and the programs.
	AccountShare float64 `json:"account_share"`
	// These are the highest of the last round: the wait for cores, and that wait with the computation over the time allowed.
	MaxQueuedSeconds float64 `json:"max_queued_seconds"`
	MaxWindowShare   float64 `json:"max_window_share"`
	// RecoverySeconds is from the kill of the agent until RecoveredCount studies have uploaded again.
	RecoverySeconds float64 `json:"recovery_seconds"`
	RecoveredCount  int     `json:"recovered_study_count"`
	// Causes has some of what 'pomona agent status' showed after the last round.
	Causes []string `json:"causes,omitempty"`
	Passed bool     `json:"passed"`
}

func (report *Report) checkCriteria() {
	report.AccountShare = report.AccountMs / max(report.AgentCPUMs+report.ProgramCPUMs, 1e-3)
	report.Passed = float64(report.OnTimeCount) >= minOnTimeFraction*float64(report.ScheduledCount) &&
		report.PeakMemory.TotalBytes > 0 && report.PeakMemory.TotalBytes < maxMemoryBytes &&
		report.RecoveredCount == report.Options.StudyCount && report.RecoverySeconds <= maxRecoveryPeriodCount*report.Options.Period.Seconds()
}

func (report *Report) String() string {
	options, memory := report.Options, report.PeakMemory
	var text strings.Builder
	fmt.Fprintf(&text, "%d studies of %d parameters and %d patients, every %v on %d cores\n",
		options.StudyCount, report.ParameterCount, options.PatientCount, options.Period, len(options.AgentCPUs))
	fmt.Fprintf(&text, "Start:          %.1f s\n", report.StartSeconds)
	fmt.Fprintf(&text, "On time:        %d of %d rounds, expected %v%%\n", report.OnTimeCount, report.ScheduledCount, 100*minOnTimeFraction)
	fmt.Fprintf(&text, "Peak memory:    %.2f GB in %d processes (agent %.2f, page tables %.2f), expected under %v\n", float64(memory.TotalBytes)/1e9,
		memory.ProcessCount, float64(memory.AgentBytes)/1e9, float64(memory.PageTableBytes)/1e9, maxMemoryBytes/1e9)
	fmt.Fprintf(&text, "CPU per round:  %.1f ms in the program, %.1f ms in the agent\n", report.ProgramCPUMs, report.AgentCPUMs)
	fmt.Fprintf(&text, "Account:        %.2f ms per round, which is %.1f%% of that, and a sync of %.1f ms\n",
		report.AccountMs, 100*report.AccountShare, report.AccountSyncMs)
	fmt.Fprintf(&text, "Last in queue:  waited %.1f s, and ended at %.0f%% of its time\n", report.MaxQueuedSeconds, 100*report.MaxWindowShare)
	fmt.Fprintf(&text, "After the kill: %d studies uploaded within %.1f s, expected all within %v\n",
		report.RecoveredCount, report.RecoverySeconds, maxRecoveryPeriodCount*options.Period)
	for _, cause := range report.Causes {
		fmt.Fprintln(&text, cause)
	}
	fmt.Fprintf(&text, "Passed:         %t\n", report.Passed)
	return text.String()
}
