package agent

import (
	"context"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

const (
	aggregatorProbeInterval = time.Minute
	// maxAggregatorProbeCount bounds the calls that one announcement can cause.
	maxAggregatorProbeCount = 4
)

// probeAggregators calls the aggregators that announcement names, in the background. Each gets no study until some
// client has reached it, and no client would otherwise call an aggregator without studies.
func (site *site) probeAggregators(announcement *pomonav1.AttemptAnnouncement) {
	addresses := announcement.GetProbeAddresses()
	for _, address := range addresses[:min(len(addresses), maxAggregatorProbeCount)] {
		if _, isRecent := site.probedAddresses.LoadOrStore(address, nil); isRecent {
			continue
		}
		time.AfterFunc(aggregatorProbeInterval, func() { site.probedAddresses.Delete(address) })
		go func() {
			ctx, cancel := context.WithTimeout(site.lifetime, connectTimeout)
			defer cancel()
			ctx, service := site.watch.bindService(ctx, address)
			// It names no study, so it is refused at once.
			_, _ = service.AwaitAttempt(ctx, &pomonav1.AwaitAttemptRequest{})
		}()
	}
}
