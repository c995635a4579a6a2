package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// BenchmarkCallDuringTraining reports the time from a call's due time to its answer, beside a trainer that computes or is idle.
// With "taskset -c 0" and -cpu 2, which is the GOMAXPROCS that client.NewAgent sets on one processor, the difference shows
// journal/bugs/trainer-delays-calls-on-one-processor.md.
func BenchmarkCallDuringTraining(b *testing.B) {
	const callInterval = 20 * time.Millisecond
	for _, isComputing := range []bool{false, true} {
		b.Run(fmt.Sprintf("computing=%t", isComputing), func(b *testing.B) {
			fixture := newFixture(b, 1)
			update := testutil.Must(fixture.joinAttempt(fixture.newAgent("a"), 2))
			ctx, cancel := context.WithCancel(b.Context())
			var trainer sync.WaitGroup
			defer trainer.Wait()
			defer cancel()
			trainer.Go(func() {
				for isComputing && ctx.Err() == nil {
					continue
				}
			})
			var delays []time.Duration
			for b.Loop() {
				dueTime := time.Now().Add(callInterval)
				time.Sleep(callInterval)
				update.attempt.postponeUpload(ctx, 0)
				delays = append(delays, time.Since(dueTime))
			}
			slices.Sort(delays)
			b.ReportMetric(0, "ns/op")
			for _, percentile := range []int{50, 75, 95} {
				b.ReportMetric(delays[len(delays)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
			}
		})
	}
}
