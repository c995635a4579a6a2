package monitoring

import (
	"context"
	"path"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
)

// NewCallInterceptor registers the metrics of a Connect handler's calls, and returns the interceptor
// that records them. A process may call it once. Only a procedure that the handler has reaches an
// interceptor, which bounds the labels.
func NewCallInterceptor(ctx context.Context) connect.UnaryInterceptorFunc {
	if _, found := findMonitor(ctx); !found {
		return func(next connect.UnaryFunc) connect.UnaryFunc { return next }
	}
	durations := prometheus.NewHistogramVec(
		prometheus.HistogramOpts{
			Name:    "pomona_call_duration_seconds",
			Help:    "The time to handle an authorized call.",
			Buckets: DurationBuckets,
		},
		[]string{"method"},
	)
	failures := prometheus.NewCounterVec(
		prometheus.CounterOpts{Name: "pomona_call_errors_total", Help: "Authorized calls that failed, by Connect code."},
		[]string{"method", "code"},
	)
	Register(ctx, durations, failures)
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			startTime := time.Now()
			response, err := next(ctx, request)
			method := path.Base(request.Spec().Procedure)
			durations.WithLabelValues(method).Observe(time.Since(startTime).Seconds())
			if err != nil {
				failures.WithLabelValues(method, connect.CodeOf(err).String()).Inc()
			}
			return response, err
		}
	}
}
