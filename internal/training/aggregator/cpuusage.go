package aggregator

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// cpuMeter measures how busy the cores are in consecutive intervals. It belongs to one goroutine.
type cpuMeter struct{ previous cpuSample }

// newCPUMeter starts the first interval.
func newCPUMeter() *cpuMeter { return &cpuMeter{sampleCPU()} }

// measureUtilization ends an interval, and returns its utilization from 0 to 1.
func (meter *cpuMeter) measureUtilization() float64 {
	previous := meter.previous
	meter.previous = sampleCPU()
	return meter.previous.computeUtilization(previous)
}

// cpuSample holds cumulative CPU times. They are zero on a system without /proc.
type cpuSample struct {
	time time.Time
	// busySeconds and idleSeconds are the machine's. Time that its host has stolen counts as busy.
	busySeconds, idleSeconds, processSeconds float64
}

func sampleCPU() cpuSample {
	sample := cpuSample{time: time.Now()}
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return sample
	}
	if machine, err := fileSystem.Stat(); err == nil {
		total := machine.CPUTotal
		sample.busySeconds = total.User + total.System + total.IRQ + total.SoftIRQ + total.Steal
		sample.idleSeconds = total.Idle + total.Iowait + total.Nice
	}
	if process, err := fileSystem.Self(); err == nil {
		if status, err := process.Stat(); err == nil {
			sample.processSeconds = status.CPUTime()
		}
	}
	return sample
}

// computeUtilization returns the used fraction of the machine's cores since previous, or that of the process's own
// limit if that is higher.
func (sample cpuSample) computeUtilization(previous cpuSample) float64 {
	limitSeconds := sample.time.Sub(previous.time).Seconds() * float64(runtime.GOMAXPROCS(0))
	utilization := (sample.processSeconds - previous.processSeconds) / limitSeconds
	if busySeconds := sample.busySeconds - previous.busySeconds; busySeconds > 0 {
		utilization = max(utilization, busySeconds/(busySeconds+sample.idleSeconds-previous.idleSeconds))
	}
	return min(max(utilization, 0), 1)
}
