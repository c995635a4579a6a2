package enrollment

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestUncachedSetIsVerifiedAcrossAnElection(t *testing.T) {
	listUnavailableShards := func(electionDuration time.Duration) (shards []uint32) {
		synctest.Test(t, func(t *testing.T) {
			ledger, electionEnd := &fakeLedger{enrolled: patient.NewSet(0)}, time.Now().Add(electionDuration)
			cache := NewCache(t.Context(), shardCount,
				func(ctx context.Context, request *pomonav1.GetEnrollmentRequest) (*pomonav1.GetEnrollmentResponse, error) {
					if err := transport.Sleep(ctx, time.Until(electionEnd)); err != nil {
						return nil, err
					}
					return ledger.fetchEnrollment(ctx, request)
				})
			// A direct transaction waits this long for a shard.
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			var err error
			if shards, err = cache.VerifySet(ctx, "north", patient.PackSet(patient.NewSet(0))); err != nil {
				t.Fatal(err)
			}
			time.Sleep(probeTimeout)
		})
		return shards
	}
	for _, delay := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond, 2900 * time.Millisecond} {
		if shards := listUnavailableShards(delay); len(shards) > 0 {
			t.Errorf("shards %v are unavailable after a delay of %v, expected none", shards, delay)
		}
	}
}
