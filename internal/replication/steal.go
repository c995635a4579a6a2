package replication

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	stealInterval = time.Second
	// stealDecay gives the means a time constant of about 5 s.
	stealDecay = 0.8
	// minDemandSeconds for each interval keeps the few clock ticks of an idle machine from giving a high percentage.
	minDemandSeconds = 0.25
)

// stealMeter measures how much of the CPU time that this machine asks for its hypervisor withholds. Unlike a latency, that
// hardly depends on whether the node leads, and it is the same for all nodes of one machine.
type stealMeter struct {
	// percent may be read by any goroutine. The other fields belong to the caller of measureSteal.
	percent                             atomic.Int32
	previous                            *procfs.CPUStat
	meanStealSeconds, meanDemandSeconds float64
}

// measureSteal must be called every stealInterval. Without /proc it does nothing.
func (meter *stealMeter) measureSteal() {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			meter.addSample(stat.CPUTotal)
		}
	}
}

func (meter *stealMeter) addSample(total procfs.CPUStat) {
	sumDemand := func(stat *procfs.CPUStat) float64 {
		return stat.User + stat.Nice + stat.System + stat.IRQ + stat.SoftIRQ + stat.Steal
	}
	if meter.previous != nil {
		// A virtual machine's migration can make the steal counter jump either way.
		demandSeconds := max(sumDemand(&total)-sumDemand(meter.previous), minDemandSeconds)
		stealSeconds := min(max(total.Steal-meter.previous.Steal, 0), demandSeconds)
		meter.meanStealSeconds = stealDecay*meter.meanStealSeconds + (1-stealDecay)*stealSeconds
		meter.meanDemandSeconds = stealDecay*meter.meanDemandSeconds + (1-stealDecay)*demandSeconds
		meter.percent.Store(int32(100*meter.meanStealSeconds/meter.meanDemandSeconds + 0.5))
	}
	meter.previous = &total
}

func (runner *runner) GetStealPercent(nodeID uint64) int {
	if nodeID == runner.host.config.NodeID {
		return int(runner.host.steal.percent.Load())
	}
	return runner.host.network.GetStealPercent(nodeID)
}
