package breakdown

import (
	"cmp"
	"slices"
	"strings"

	"github.com/pomona-consortium/pomona/internal/verify/bench/history"
)

// Usage describes one machine or process.
type Usage struct {
	Name string `json:"name"`
	// Role joins the roles of a machine's processes, or is "other" if it has none.
	Role string `json:"role"`
	// Figures is keyed by machineColumns or processColumns.
	Figures map[string]float64 `json:"figures"`
}

// A machine's first five percentages add up to all time of its cores. The next two are of the wall time.
var (
	machineColumns = []string{
		"Cores", "User %", "Kernel %", "Other programs and interrupts %", "Stolen %", "Idle %",
		"A thread waits for a CPU %", "A thread waits for the disk %", "In, MB/s", "Out, MB/s",
	}
	processColumns = []string{"User cores", "Kernel cores", "Threads waiting for a CPU", "Disk writes, MB/s", "Refusals a second", "Peak memory, MB"}
)

func newUsage(name, role string, columns []string, values ...float64) Usage {
	usage := Usage{name, role, map[string]float64{}}
	for index, column := range columns {
		usage.Figures[column] = values[index]
	}
	return usage
}

func (built *Breakdown) addUsage(machines []history.Machine) {
	for _, machine := range machines {
		counters, seconds := machine.Counters, machine.Time.Seconds()
		coreSeconds := counters[counterUser] + counters[counterKernel] + counters[counterSteal] + counters[counterIdle]
		if coreSeconds == 0 {
			continue
		}
		var roles []string
		var userSeconds, kernelSeconds float64
		for _, process := range machine.Processes {
			own, refusalCount := process.Counters, 0.0
			for key, count := range process.Metrics {
				if strings.HasPrefix(key, metricRefusals) {
					refusalCount += count
				}
			}
			roles, userSeconds, kernelSeconds = append(roles, getRole(process)), userSeconds+own[counterUser], kernelSeconds+own[counterKernel]
			built.Processes = append(built.Processes, newUsage(process.Name+" on "+machine.Name, getRole(process), processColumns,
				own[counterUser]/seconds, own[counterKernel]/seconds, own[counterCPUWait]/seconds, own[counterWrittenBytes]/1e6/seconds,
				refusalCount/seconds, float64(process.PeakMemoryBytes)/1e6))
		}
		slices.Sort(roles)
		otherSeconds := max(0, counters[counterUser]+counters[counterKernel]-userSeconds-kernelSeconds)
		built.Machines = append(built.Machines, newUsage(machine.Name, cmp.Or(strings.Join(slices.Compact(roles), "+"), "other"), machineColumns,
			float64(machine.CPUCount), 100*userSeconds/coreSeconds, 100*kernelSeconds/coreSeconds, 100*otherSeconds/coreSeconds,
			100*counters[counterSteal]/coreSeconds, 100*counters[counterIdle]/coreSeconds,
			100*counters[counterCPUWait]/seconds, 100*counters[counterDiskWait]/seconds,
			counters[counterReceivedBytes]/1e6/seconds, counters[counterSentBytes]/1e6/seconds))
	}
}
