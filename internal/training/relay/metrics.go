package relay

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// registerMonitoring omits the total traffic, from which the length of patient lists would follow.
func (relay *relay) registerMonitoring(ctx context.Context) {
	monitoring.Register(
		ctx, &relay.refusals, prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "pomona_relay_upload_bytes_total", Help: "Bytes of sums sent to aggregators."},
			func() float64 { return float64(relay.traffic.UploadBytes.Load()) }), prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "pomona_relay_model_bytes_total", Help: "Bytes of models fetched from aggregators."},
			func() float64 { return float64(relay.traffic.ModelBytes.Load()) }),
	)
	monitoring.MarkReady(ctx)
}
