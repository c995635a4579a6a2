package aggregator

import (
	"context"

	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/roundwire"
)

// enrollmentIdleTimeout exceeds a long poll, so a hospital stays cached while one of its clients awaits an attempt.
const enrollmentIdleTimeout = 10 * roundwire.AwaitTimeout

// prefetchEnrollment fetches every hospital's sets for an idle aggregator's first study, whose hospitals are unknown.
func (aggregator *aggregator) prefetchEnrollment() {
	if !aggregator.enrollment.IsEmpty() {
		return
	}
	var names []string
	for _, hospital := range aggregator.identity.GetManifest().Hospitals {
		names = append(names, hospital.Name)
	}
	aggregator.enrollment.Prefetch(names)
}

// evictEnrollment keeps only the hospitals that take part in this aggregator's studies, until ctx ends.
func (aggregator *aggregator) evictEnrollment(ctx context.Context) {
	for transport.Sleep(ctx, enrollmentIdleTimeout) == nil {
		aggregator.enrollment.EvictUnused()
	}
}
