package admission

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	backlogMetric = prometheus.NewDesc("pomona_admission_backlog_seconds",
		"How long work waits at each stage.", []string{"stage"}, nil)
	limitMetric = prometheus.NewDesc("pomona_admission_cost_limit",
		"The limit on the cost of the calls in progress, in multiples of the smallest call's.", []string{"pool"}, nil)
)

// Describe implements [prometheus.Collector].
func (controller *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	controller.Log.Describe(descriptions)
	descriptions <- backlogMetric
	descriptions <- limitMetric
}

// Collect implements [prometheus.Collector].
func (controller *Controller) Collect(metrics chan<- prometheus.Metric) {
	controller.mutex.Lock()
	limitsByPool := map[string]float64{
		"small": controller.smallPool.limit.value, "large": controller.largePool.limit.value,
		"round": controller.roundPool.limit.value,
	}
	delaysByStage := map[string]time.Duration{
		"scheduling": controller.backlog.SchedulingDelay, "sync": controller.backlog.SyncDelay,
		"commit": controller.backlog.CommitDelay, "apply": controller.backlog.ApplyDelay,
		"round_queue": controller.roundPool.getLongestWait(),
	}
	controller.mutex.Unlock()
	controller.Log.Collect(metrics)
	for stage, delay := range delaysByStage {
		metrics <- prometheus.MustNewConstMetric(backlogMetric, prometheus.GaugeValue, delay.Seconds(), stage)
	}
	for pool, limit := range limitsByPool {
		metrics <- prometheus.MustNewConstMetric(limitMetric, prometheus.GaugeValue, limit, pool)
	}
}
