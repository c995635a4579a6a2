package monitoring

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func BenchmarkCallInterceptor(b *testing.B) {
	ctx := context.WithValue(b.Context(), monitorKey{}, &monitor{registry: prometheus.NewRegistry()})
	call := NewCallInterceptor(ctx)(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) { return nil, nil })
	request := connect.NewRequest(&pomonav1.GetLayoutRequest{})
	for b.Loop() {
		_, _ = call(ctx, request)
	}
}
