package daemon

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// No metric of an agent may depend on its secret sample, so none measures a time or a size.
var (
	uploadCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_uploads_total", Help: "Attempts to which this agent uploaded."})
	missCounter = prometheus.NewCounter(
		prometheus.CounterOpts{Name: "pomona_agent_misses_total", Help: "Attempts that this agent missed, and failed waits for one."})
)

func (daemon *daemon) registerMonitoring(ctx context.Context) {
	monitoring.Register(ctx, uploadCounter, missCounter)
	monitoring.MarkReady(ctx)
}
