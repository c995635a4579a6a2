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

// This test shows an open bug, and is expected to fail: fetchTimeout is shorter than an election.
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
			if shards, err = cache.VerifySet(ctx, "north", patient.NewSet(0)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(probeTimeout)
		})
		return shards
	}
	if shards := listUnavailableShards(500 * time.Millisecond); len(shards) > 0 {
		t.Fatalf("shards %v are unavailable after a delay of 0.5 s, expected none", shards)
	}
	if len(listUnavailableShards(1500*time.Millisecond)) == 0 {
		t.Fatal("the set was verified: the bug is fixed, so make this the expected result and delete the known issue")
	}
	t.Skip("expected failure: an election of 1.5 s made the shard unavailable, which denies its patients")
}
