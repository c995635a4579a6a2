// Package shedding counts the work that a server refuses because of overload, for its status and its metrics.
package shedding

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

// RoundMethod is the method under which a shed round is counted.
const RoundMethod = "OpenAttempt"

// ReportDuration is how long after its last refusal a kind of work counts as being shed.
const ReportDuration = time.Minute

type refusalKey struct {
	method, tenant string
	resource       pomonav1.Resource
}

type refusalCount struct {
	count           uint64
	lastRefusalTime time.Time
}

// Log counts the refusals of one process. The zero value is ready for use. It is safe for concurrent use.
type Log struct {
	mutex sync.Mutex // guards the fields below
	// recentCounts restarts each count after ReportDuration without a refusal.
	recentCounts map[refusalKey]refusalCount
	// totalCounts has keys without a tenant.
	totalCounts map[refusalKey]uint64
}

// RecordRefusal counts one refusal. method becomes a metric's label, so it must come from a fixed set.
func (log *Log) RecordRefusal(method, tenant string, resource pomonav1.Resource) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.totalCounts == nil {
		log.recentCounts, log.totalCounts = map[refusalKey]refusalCount{}, map[refusalKey]uint64{}
	}
	key := refusalKey{method, tenant, resource}
	recent := log.recentCounts[key]
	if time.Since(recent.lastRefusalTime) > ReportDuration {
		recent.count = 0
	}
	log.recentCounts[key] = refusalCount{recent.count + 1, time.Now()}
	log.totalCounts[refusalKey{method: method, resource: resource}]++
}

// ListShedWork returns the work that was refused within ReportDuration, the most frequent first.
func (log *Log) ListShedWork() []*pomonav1.ShedWork { return log.ListShedWorkSince(time.Time{}) }

// ListShedWorkSince is ListShedWork without the work that was last refused before startTime.
func (log *Log) ListShedWorkSince(startTime time.Time) (shedWork []*pomonav1.ShedWork) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for key, recent := range log.recentCounts {
		if time.Since(recent.lastRefusalTime) > ReportDuration {
			delete(log.recentCounts, key)
		} else if !recent.lastRefusalTime.Before(startTime) {
			shedWork = append(shedWork, &pomonav1.ShedWork{
				Method: key.method, Tenant: key.tenant, Resource: key.resource, RefusalCount: recent.count,
			})
		}
	}
	slices.SortFunc(shedWork, func(left, right *pomonav1.ShedWork) int {
		return cmp.Or(cmp.Compare(right.RefusalCount, left.RefusalCount),
			cmp.Compare(left.Method, right.Method), cmp.Compare(left.Tenant, right.Tenant))
	})
	return shedWork
}

var refusalsMetric = prometheus.NewDesc("pomona_admission_refusals_total",
	"Calls that were refused because of overload. Each OpenAttempt is one shed round.",
	[]string{"method", "resource"}, nil)

// Describe implements [prometheus.Collector].
func (log *Log) Describe(descriptions chan<- *prometheus.Desc) { descriptions <- refusalsMetric }

// Collect implements [prometheus.Collector].
func (log *Log) Collect(metrics chan<- prometheus.Metric) {
	// A series must start at zero for a query to see its first increase, and shed rounds can be few.
	totalCounts := map[refusalKey]uint64{}
	for number := 1; number < len(pomonav1.Resource_name); number++ {
		totalCounts[refusalKey{method: RoundMethod, resource: pomonav1.Resource(number)}] = 0
	}
	log.mutex.Lock()
	maps.Copy(totalCounts, log.totalCounts)
	log.mutex.Unlock()
	for key, count := range totalCounts {
		metrics <- prometheus.MustNewConstMetric(
			refusalsMetric, prometheus.CounterValue, float64(count), key.method, apierror.FormatResource(key.resource))
	}
}
