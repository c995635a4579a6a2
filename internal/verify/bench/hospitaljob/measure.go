package hospitaljob

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/agent/daemon"
)

// measureRounds fills in everything that report says about the measured periods.
func (run *job) measureRounds(ctx context.Context, report *Report) error {
	err := transport.Sleep(ctx, time.Until(run.startTime)-100*time.Millisecond)
	first, firstErr := run.readCounters(ctx)
	// The kill that follows must precede the next round.
	endTime := run.startTime.Add(time.Duration(run.RoundCount) * run.Period)
	err = cmp.Or(err, firstErr, transport.Sleep(ctx, time.Until(endTime)-run.Period/20))
	last, lastErr := run.readCounters(ctx)
	statuses, statusErr := daemon.ListStatuses(ctx, run.agentConfig)
	if err := cmp.Or(err, lastErr, statusErr); err != nil {
		return err
	}
	report.ScheduledCount = run.StudyCount * run.RoundCount
	perRound := func(last, first float64) float64 { return 1000 * (last - first) / float64(report.ScheduledCount) }
	report.AgentCPUMs, report.ProgramCPUMs = perRound(last.agentSeconds, first.agentSeconds), perRound(last.programSeconds, first.programSeconds)
	report.AccountMs, report.AccountSyncMs = perRound(last.accountSeconds, first.accountSeconds), perRound(last.syncSeconds, first.syncSeconds)
	for _, status := range statuses {
		report.MaxQueuedSeconds = max(report.MaxQueuedSeconds, status.QueuedSeconds)
		report.MaxWindowShare = max(report.MaxWindowShare, (status.QueuedSeconds+status.UsedSeconds)/max(status.AllowedSeconds, 1e-3))
		if status.Cause != "" && len(report.Causes) < maxCauseCount {
			report.Causes = append(report.Causes, status.Study+": "+status.Cause)
		}
	}
	for _, approved := range run.approvals {
		response, err := run.operator.ListAttempts(ctx, &pomonav1.ListAttemptsRequest{Study: approved.Study})
		if err != nil {
			return err
		}
		for _, outcome := range response.GetAttempts() {
			if time.UnixMilli(outcome.GetOpenTimeUnixMs()).Before(endTime) && run.isOnTime(outcome) {
				report.OnTimeCount++
			}
		}
	}
	return nil
}

// isOnTime requires a release within the attempt's period, with every hospital and every patient.
func (run *job) isOnTime(outcome *pomonav1.Outcome) bool {
	timings := outcome.GetTimings()
	durationMs := timings.GetOpenMs() + timings.GetJoinMs() + timings.GetReserveMs() + timings.GetUploadMs() + timings.GetPrepareMs() +
		timings.GetCommitMs() + timings.GetUnmaskMs()
	// The ledger rounds the time down to a millisecond.
	sincePeriodStart := (time.UnixMilli(outcome.GetOpenTimeUnixMs() + 1).Sub(run.startTime)) % run.Period
	return len(outcome.GetModelSha256()) > 0 && outcome.GetSurvivorCount() == hospitalCount &&
		outcome.GetChargedCount() == uint64(run.PatientCount+(hospitalCount-1)*peerPatientCount) &&
		sincePeriodStart+time.Duration(durationMs)*time.Millisecond < run.Period
}

// counters are cumulative.
type counters struct{ agentSeconds, programSeconds, accountSeconds, syncSeconds float64 }

func (run *job) readCounters(ctx context.Context) (result counters, err error) {
	for index, process := range run.listProcesses() {
		// A process that has exited counts toward its parent.
		if stat, _ := process.Stat(); index == 0 {
			result.agentSeconds = stat.CPUTime()
		} else {
			stat.UTime, stat.STime = stat.UTime+uint(stat.CUTime), stat.STime+uint(stat.CSTime)
			result.programSeconds += stat.CPUTime()
		}
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+run.metricsAddress+"/metrics", nil)
	if err != nil {
		return result, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for name, total := range map[string]*float64{"lock": &result.accountSeconds, "sync": &result.syncSeconds} {
		for _, metric := range families["pomona_agent_account_"+name+"_seconds_total"].GetMetric() {
			*total += metric.GetCounter().GetValue()
		}
	}
	return result, err
}

// listProcesses returns the agent and then its descendants, or nothing while it does not run.
func (run *job) listProcesses() []procfs.Proc {
	all, _ := procfs.AllProcs()
	agentID, _ := run.agent.GetPID()
	var tree []procfs.Proc
	childrenByID := map[int][]procfs.Proc{}
	for _, process := range all {
		if process.PID == agentID {
			tree = append(tree, process)
		} else if stat, err := process.Stat(); err == nil {
			childrenByID[stat.PPID] = append(childrenByID[stat.PPID], process)
		}
	}
	for index := 0; index < len(tree); index++ {
		tree = append(tree, childrenByID[tree[index].PID]...)
	}
	return tree
}

func (run *job) readMemory() (memory Memory) {
	for index, process := range run.listProcesses() {
		rollup, _ := process.ProcSMapsRollup()
		status, _ := process.NewStatus()
		if index == 0 {
			memory.AgentBytes = rollup.Pss
		}
		memory.TotalBytes, memory.PageTableBytes = memory.TotalBytes+rollup.Pss+status.VmPTE, memory.PageTableBytes+status.VmPTE
		memory.ProcessCount++
	}
	return memory
}

// sampleMemory returns a function that ends the sampling, and returns the largest sample. It may be repeated.
func (run *job) sampleMemory(ctx context.Context) (stop func() Memory) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan Memory, 1)
	go func() {
		var peak Memory
		for transport.Sleep(ctx, time.Second) == nil {
			if memory := run.readMemory(); memory.TotalBytes > peak.TotalBytes {
				peak = memory
			}
		}
		result <- peak
	}()
	return sync.OnceValue(func() Memory { cancel(); return <-result })
}
