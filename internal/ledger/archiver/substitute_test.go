package archiver

import "testing"

func TestHungProbeIsNotRepeatedUntilItReturns(t *testing.T) {
	var probe exclusiveProbe
	results, release := make(chan bool, 2), make(chan bool)
	probe.startProbe(results, func() bool { return <-release })
	if probe.startProbe(results, func() bool { return true }); <-results {
		t.Error("a second probe ran beside the hung one")
	}
	release <- false
	<-results
	if probe.startProbe(results, func() bool { return true }); !<-results {
		t.Error("no probe ran after the hung one had returned")
	}
}
