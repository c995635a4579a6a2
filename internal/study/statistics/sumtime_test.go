package statistics_test

import (
	"fmt"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func newLayoutOfColumns(function string, columnCount int) *statistics.Layout {
	settings := &pomonav1.Statistic{Function: statistics.ParseFunction(function)}
	for number := range columnCount {
		settings.Columns = append(settings.Columns, &pomonav1.StatisticColumn{Expression: fmt.Sprint("x + ", number), Upper: 100})
	}
	return testutil.Must(newSpec("", settings)).StatisticsLayout
}

func TestSumTimeGrowsWithPatientsAndProducts(t *testing.T) {
	quantile, covariance := newLayoutOfColumns("quantile", 1), newLayoutOfColumns("covariance", 64)
	times := []time.Duration{quantile.ComputeMaxSumTime(1_000_000), covariance.ComputeMaxSumTime(3000), covariance.ComputeMaxSumTime(1_000_000)}
	if times[0] > time.Second || times[1] > time.Second || times[2] < 5*time.Second {
		t.Errorf("the times are %v, expected only the covariance of many patients to need seconds", times)
	}
}

// BenchmarkSumPatients reports the ratio of [statistics.Layout.ComputeMaxSumTime] to the measured time. Run it with -cpu 1.
func BenchmarkSumPatients(b *testing.B) {
	const patientCount = 100_000
	frame, patients := dataframe.NewEmptyFrame(map[string]dataframe.Type{"x": dataframe.Number}), listPatients(patientCount)
	frame.RowCount, frame.Columns["x"].Values = patientCount, make([]float64, patientCount)
	for function, columnCount := range map[string]int{"quantile": 1, "covariance": 64} {
		layout := newLayoutOfColumns(function, columnCount)
		cohort := testutil.Must(layout.NewCohort(frame, patients, patientCount))
		b.Run(function, func(b *testing.B) {
			for b.Loop() {
				cohort.SumPatients(patients)
			}
			b.ReportMetric(float64(layout.ComputeMaxSumTime(patientCount))*float64(b.N)/float64(b.Elapsed()), "margin")
		})
	}
}
