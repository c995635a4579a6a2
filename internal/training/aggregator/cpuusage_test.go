package aggregator

import (
	"runtime"
	"testing"
	"time"
)

func TestUtilizationIsThatOfTheScarcerLimit(t *testing.T) {
	previous, coreCount := cpuSample{time: time.Now()}, float64(runtime.GOMAXPROCS(0))
	for expected, sample := range map[float64]cpuSample{
		0:    {},
		0.75: {busySeconds: 3, idleSeconds: 1, processSeconds: coreCount / 4},
		0.5:  {busySeconds: 1, idleSeconds: 7, processSeconds: coreCount / 2},
	} {
		sample.time = previous.time.Add(time.Second)
		if utilization := sample.computeUtilization(previous); utilization != expected {
			t.Errorf("utilization of %+v is %v, expected %v", sample, utilization, expected)
		}
	}
}
