package archiver

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pomona-consortium/pomona/internal/ops/monitoring"
)

// The label is not "location", which is a common target label.
var (
	lagDescription = prometheus.NewDesc("pomona_archive_lag_seconds",
		"The age of this node's oldest write that the location lacks, or zero.", []string{"archive_location"}, nil)
	failedDescription = prometheus.NewDesc("pomona_archive_location_failed",
		"1 while this node cannot write the location, or has found damage in it.", []string{"archive_location"}, nil)
	unavailableDescription = prometheus.NewDesc("pomona_archive_unavailable",
		"1 while this node can write no location, and refuses the calls that wait for the archive.", nil, nil)
	incompleteDescription = prometheus.NewDesc("pomona_archive_incomplete_groups",
		"Groups that this node leads, and that await a snapshot before a restore can recover them.", nil, nil)
	lostHistoryDescription = prometheus.NewDesc("pomona_history_lost_groups",
		"Decision groups in which this node has found sealed history of which no location has an intact copy.", nil, nil)
	failedHistoryDescription = prometheus.NewDesc("pomona_history_failed_groups",
		"Decision groups that this node leads, and that cannot seal, drop or copy their history.", nil, nil)
	segmentsDescription = prometheus.NewDesc("pomona_archive_segments_total", "Segments of this node that have counted.", nil, nil)
	waitsDescription    = prometheus.NewDesc("pomona_archive_waits_total", "Results that have waited for the archive.", nil, nil)
)

// Describe implements [prometheus.Collector]. It describes nothing, because the locations change.
func (archiver *Archiver) Describe(chan<- *prometheus.Desc) {}

// Collect implements [prometheus.Collector].
func (archiver *Archiver) Collect(metrics chan<- prometheus.Metric) {
	emitGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	status := archiver.GetStatus()
	for _, location := range status.Locations {
		emitGauge(lagDescription, (time.Duration(location.LagMs) * time.Millisecond).Seconds(), location.Name)
		emitGauge(failedDescription, monitoring.ConvertBool(location.Error != ""), location.Name)
	}
	emitGauge(unavailableDescription, monitoring.ConvertBool(status.Error != ""))
	emitGauge(incompleteDescription, float64(status.IncompleteGroupCount))
	var lostCount, failedCount float64
	for _, group := range status.History.GetGroups() {
		lostCount += monitoring.ConvertBool(group.Loss != "")
		failedCount += monitoring.ConvertBool(len(group.Errors) > 0)
	}
	emitGauge(lostHistoryDescription, lostCount)
	emitGauge(failedHistoryDescription, failedCount)
	metrics <- prometheus.MustNewConstMetric(segmentsDescription, prometheus.CounterValue, float64(archiver.segmentCount.Load()))
	metrics <- prometheus.MustNewConstMetric(waitsDescription, prometheus.CounterValue, float64(archiver.waitCount.Load()))
}
