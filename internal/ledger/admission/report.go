package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// reportDuration is how long after its last refusal a kind of work counts as being shed.
const reportDuration = time.Minute

type refusalKey struct {
	method, tenant string
	resource       pomonav1.Resource
}

type refusalCount struct {
	count           uint64
	lastRefusalTime time.Time
}

// refusalLog counts refusals. The controller's mutex guards it.
type refusalLog struct {
	// recentCounts restarts each count after reportDuration without a refusal.
	recentCounts map[refusalKey]refusalCount
	// totalCounts has keys without a tenant.
	totalCounts map[refusalKey]uint64
}

func (log *refusalLog) addRefusal(key refusalKey) {
	if log.totalCounts == nil {
		log.recentCounts, log.totalCounts = map[refusalKey]refusalCount{}, map[refusalKey]uint64{}
	}
	recent := log.recentCounts[key]
	if time.Since(recent.lastRefusalTime) > reportDuration {
		recent.count = 0
	}
	log.recentCounts[key] = refusalCount{recent.count + 1, time.Now()}
	log.totalCounts[refusalKey{method: key.method, resource: key.resource}]++
}

// RecordRefusal adds to the status and the metrics a call that another limit has refused.
func (controller *Controller) RecordRefusal(method, tenant string, resource pomonav1.Resource) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	controller.refusals.addRefusal(refusalKey{method, tenant, resource})
}

// ListShedWork returns the work that was refused within reportDuration, the most frequent first.
func (controller *Controller) ListShedWork() (shedWork []*pomonav1.ShedWork) {
	controller.mutex.Lock()
	defer controller.mutex.Unlock()
	maps.DeleteFunc(controller.refusals.recentCounts, func(_ refusalKey, recent refusalCount) bool {
		return time.Since(recent.lastRefusalTime) > reportDuration
	})
	for key, recent := range controller.refusals.recentCounts {
		shedWork = append(shedWork, &pomonav1.ShedWork{
			Method: key.method, Tenant: key.tenant, Resource: key.resource, RefusalCount: recent.count,
		})
	}
	slices.SortFunc(shedWork, func(left, right *pomonav1.ShedWork) int {
		return cmp.Or(cmp.Compare(right.RefusalCount, left.RefusalCount),
			cmp.Compare(left.Method, right.Method), cmp.Compare(left.Tenant, right.Tenant))
	})
	return shedWork
}

var (
	refusalsMetric = prometheus.NewDesc("pomona_admission_refusals_total",
		"Calls that were refused because of overload. Each OpenAttempt is one shed round.", []string{"method", "resource"}, nil)
	backlogMetric = prometheus.NewDesc("pomona_admission_backlog_seconds",
		"How long work waits at each stage.", []string{"stage"}, nil)
	limitMetric = prometheus.NewDesc("pomona_admission_cost_limit",
		"The limit on the cost of the calls in progress, in multiples of the smallest call's.", []string{"pool"}, nil)
)

// Describe implements [prometheus.Collector].
func (controller *Controller) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- refusalsMetric
	descriptions <- backlogMetric
	descriptions <- limitMetric
}

// Collect implements [prometheus.Collector].
func (controller *Controller) Collect(metrics chan<- prometheus.Metric) {
	controller.mutex.Lock()
	totalCounts := maps.Clone(controller.refusals.totalCounts)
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
	for key, count := range totalCounts {
		resource := apierror.FormatResource(key.resource)
		metrics <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(count), key.method, resource)
	}
	for stage, delay := range delaysByStage {
		metrics <- prometheus.MustNewConstMetric(backlogMetric, prometheus.GaugeValue, delay.Seconds(), stage)
	}
	for pool, limit := range limitsByPool {
		metrics <- prometheus.MustNewConstMetric(limitMetric, prometheus.GaugeValue, limit, pool)
	}
}
