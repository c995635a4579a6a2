package breakdown

import (
	"context"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
	"github.com/pomona-consortium/pomona/internal/verify/bench/workload"
)

const (
	scrapeTimeout = 5 * time.Second
	// clockTicksPerSecond is Linux's USER_HZ.
	clockTicksPerSecond = 100
)

// The keys of history.Counters. Times are in seconds.
const (
	counterUser          = "user"
	counterKernel        = "kernel"
	counterSteal         = "steal"
	counterIdle          = "idle"
	counterCPUWait       = "cpu_wait"
	counterDiskWait      = "disk_wait"
	counterReceivedBytes = "received_bytes"
	counterSentBytes     = "sent_bytes"
	counterWrittenBytes  = "written_bytes"
)

// The metrics that a breakdown uses.
const (
	metricCalls      = "pomona_call_duration_seconds"
	metricFanOut     = "pomona_fanout_seconds"
	metricFanOutLast = "pomona_fanout_last_total"
	metricRefusals   = "pomona_admission_refusals_total"
)

// Target is a process to measure. MetricsAddress may be empty.
type Target struct {
	Name, MetricsAddress string
	PID                  int
}

// ListTargets returns the calling process, as the generator, and the running processes of cluster.
// metricsAddresses is keyed by process name.
func ListTargets(cluster *localcluster.Cluster, metricsAddresses map[string]string) []Target {
	targets := []Target{{Name: "generator", PID: os.Getpid()}}
	for _, process := range cluster.ListProcesses() {
		if pid, isRunning := process.GetPID(); isRunning {
			targets = append(targets, Target{process.Name, metricsAddresses[process.Name], pid})
		}
	}
	return targets
}

// StartMeasuring calls read at a fifth of the workload's duration and at its end. read must return the same machines
// both times. finish waits for that or for the end of ctx, and returns the differences.
func StartMeasuring(
	ctx context.Context, startTime time.Time, definition *workload.Workload, read func() []history.Machine,
) (finish func() []history.Machine) {
	result := make(chan []history.Machine, 1)
	go func() {
		var readings [2][]history.Machine
		for index, instant := range []time.Duration{definition.Duration.ToDuration() / 5, definition.Duration.ToDuration()} {
			_ = transport.Sleep(ctx, time.Until(startTime.Add(instant))) // A canceled run has no report.
			readings[index] = read()
		}
		var differences []history.Machine
		for index, later := range readings[1] {
			if earlier := readings[0][index]; earlier.CPUCount > 0 && later.CPUCount > 0 {
				differences = append(differences, subtractMachine(later, earlier))
			}
		}
		result <- differences
	}()
	return func() []history.Machine { return <-result }
}

// subtractMachine modifies later. A process that has started since earlier counts from its start.
func subtractMachine(later, earlier history.Machine) history.Machine {
	subtractCounters := func(later, earlier history.Counters) {
		for name := range later {
			// A sum over threads falls when one of them exits.
			later[name] = max(0, later[name]-earlier[name])
		}
	}
	later.Time -= earlier.Time
	subtractCounters(later.Counters, earlier.Counters)
	for _, process := range later.Processes {
		if index := slices.IndexFunc(earlier.Processes, func(other history.Process) bool { return other.PID == process.PID }); index >= 0 {
			subtractCounters(process.Counters, earlier.Processes[index].Counters)
			subtractCounters(process.Metrics, earlier.Processes[index].Metrics)
		}
	}
	return later
}

// ReadMachine returns the present totals. A counter that the system lacks is zero, and without /proc so is CPUCount.
func ReadMachine(ctx context.Context, name string, targets []Target) history.Machine {
	machine := history.Machine{Name: name, Time: time.Duration(time.Now().UnixNano())}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return machine
	}
	stat, _ := fileSystem.Stat()
	total := stat.CPUTotal
	machine.CPUCount, machine.Counters = len(stat.CPU), history.Counters{
		counterUser: total.User + total.Nice, counterKernel: total.System + total.IRQ + total.SoftIRQ,
		counterSteal: total.Steal, counterIdle: total.Idle + total.Iowait,
	}
	for resource, counter := range map[string]string{"cpu": counterCPUWait, "io": counterDiskWait} {
		if pressure, err := fileSystem.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			machine.Counters[counter] = float64(pressure.Some.Total) / 1e6
		}
	}
	// A tunnel's bytes also pass the interface below it, so the busiest one stands for the machine.
	interfaces, _ := fileSystem.NetDev()
	for name, device := range interfaces {
		if name != "lo" {
			machine.Counters[counterReceivedBytes] = max(machine.Counters[counterReceivedBytes], float64(device.RxBytes))
			machine.Counters[counterSentBytes] = max(machine.Counters[counterSentBytes], float64(device.TxBytes))
		}
	}
	machine.Processes = make([]history.Process, len(targets))
	var scrapes sync.WaitGroup
	for index, target := range targets {
		machine.Processes[index] = readProcess(target)
		if target.MetricsAddress != "" {
			scrapes.Go(func() { machine.Processes[index].Metrics = readMetrics(ctx, target.MetricsAddress) })
		}
	}
	scrapes.Wait()
	return machine
}

func readProcess(target Target) history.Process {
	read := history.Process{Name: target.Name, PID: target.PID}
	process, err := procfs.NewProc(target.PID)
	if err != nil {
		return read
	}
	stat, _ := process.Stat()
	usage, _ := localcluster.ReadUsage(target.PID)
	read.PeakMemoryBytes, read.Counters = usage.PeakMemoryBytes, history.Counters{
		counterUser: float64(stat.UTime) / clockTicksPerSecond, counterKernel: float64(stat.STime) / clockTicksPerSecond,
		counterWrittenBytes: float64(usage.DiskBytesWritten),
	}
	threads, _ := procfs.AllThreads(target.PID)
	for _, thread := range threads {
		scheduler, _ := thread.Schedstat()
		read.Counters[counterCPUWait] += float64(scheduler.WaitingNanoseconds) / 1e9
	}
	return read
}

// readMetrics appends "sum", "count" or a bucket's upper bound to the keys of a histogram. It returns no metric after an error.
func readMetrics(ctx context.Context, address string) history.Counters {
	families, _ := ScrapeMetrics(ctx, address)
	values := history.Counters{}
	for _, name := range []string{metricCalls, metricFanOut, metricFanOutLast, metricRefusals} {
		for _, metric := range families[name].GetMetric() {
			fields := []string{name}
			for _, label := range metric.GetLabel() {
				fields = append(fields, label.GetValue())
			}
			key, histogram := strings.Join(fields, " "), metric.GetHistogram()
			if histogram == nil {
				values[key] = metric.GetCounter().GetValue()
				continue
			}
			values[key+" sum"], values[key+" count"] = histogram.GetSampleSum(), float64(histogram.GetSampleCount())
			for _, bucket := range histogram.GetBucket() {
				values[key+" "+formatBound(bucket.GetUpperBound())] = float64(bucket.GetCumulativeCount())
			}
		}
	}
	return values
}

func formatBound(seconds float64) string { return strconv.FormatFloat(seconds, 'g', -1, 64) }

// ScrapeMetrics reads the metrics of the process whose metrics_address is address.
func ScrapeMetrics(ctx context.Context, address string) (map[string]*dto.MetricFamily, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	// The zero transport ignores the environment's proxy.
	response, err := (&http.Transport{DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}
