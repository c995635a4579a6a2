package monitoring

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

func TestObserveFanOutRecordsNearestRanksAndLastMember(t *testing.T) {
	fanOutHistogram.Reset()
	fanOutLastCounter.Reset()
	var replies []Reply
	for index := range 16 {
		replies = append(replies, Reply{index, time.Duration(16-index) * time.Second})
	}
	ObserveFanOut("test", replies)
	ObserveFanOut("test", nil)
	var metric dto.Metric
	for percent, expectedSeconds := range map[string]float64{"50": 8, "90": 15, "100": 16} {
		err := fanOutHistogram.WithLabelValues("test", percent).(prometheus.Metric).Write(&metric)
		if seconds := metric.GetHistogram().GetSampleSum(); err != nil || seconds != expectedSeconds {
			t.Errorf("percent %s has %v s and error %v, expected %v s", percent, seconds, err, expectedSeconds)
		}
	}
	if err := fanOutLastCounter.WithLabelValues("test", "0").Write(&metric); err != nil || metric.GetCounter().GetValue() != 1 {
		t.Errorf("member 0 was last %v times with error %v, expected once", metric.GetCounter().GetValue(), err)
	}
}
