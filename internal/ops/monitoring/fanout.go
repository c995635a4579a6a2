package monitoring

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	fanOutHistogram = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "pomona_fanout_seconds",
		Help:    "The time until a percentage of the shards or trustees had answered a round's parallel calls.",
		Buckets: DurationBuckets,
	}, []string{"phase", "percent"})
	fanOutLastCounter = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "pomona_fanout_last_total",
		Help: "A round's parallel calls that this shard or trustee, by index, answered last.",
	}, []string{"phase", "member"})
)

// Reply is one answer to a parallel call.
type Reply struct {
	MemberIndex int
	// Delay is the time since the calls began.
	Delay time.Duration
}

// ObserveFanOut records when half, 90% and all of replies had arrived, and whose was the last. It sorts replies.
func ObserveFanOut(phase string, replies []Reply) {
	if len(replies) == 0 {
		return
	}
	slices.SortFunc(replies, func(a, b Reply) int { return cmp.Compare(a.Delay, b.Delay) })
	for _, percent := range [...]int{50, 90, 100} {
		rank := (percent*len(replies) + 99) / 100
		fanOutHistogram.WithLabelValues(phase, strconv.Itoa(percent)).Observe(replies[rank-1].Delay.Seconds())
	}
	fanOutLastCounter.WithLabelValues(phase, strconv.Itoa(replies[len(replies)-1].MemberIndex)).Inc()
}
