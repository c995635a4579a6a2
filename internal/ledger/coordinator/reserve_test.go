package coordinator

import (
	"maps"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/patient"
)

// This test shows an open bug, and is expected to fail: a round omits a shard that is down, but not one whose queue is full.
func TestReservationOmitsOneOverloadedShard(t *testing.T) {
	collectWithRefusal := func(reason pomonav1.ErrorReason) (answerCount int, err error) {
		named, calls := patient.NewSet(), make([]router.Call, 4)
		for shard := range uint32(len(calls)) {
			named.Add(patient.MakeIndex(shard, 0))
			calls[shard] = router.Call{GroupID: sharding.MakeShardID(shard), Result: &statev1.ShardResult{}}
		}
		calls[3].Err = apierror.New(reason, "shard 3 refuses the command")
		answers, err := collectAnswers(calls, &Cohort{PatientsByShard: maps.Collect(patient.PackSet(named).SplitByShard())})
		return len(answers), err
	}
	if answerCount, err := collectWithRefusal(apierror.Unavailable); answerCount != 3 || err != nil {
		t.Fatalf("an unavailable shard left %d answers and the error %v, expected 3 and none", answerCount, err)
	}
	if _, err := collectWithRefusal(apierror.Overloaded); apierror.GetReason(err) != apierror.Overloaded {
		t.Fatalf("error is %v: if the bug is fixed, make this the expected result and delete the known issue", err)
	}
	t.Skip("expected failure: the reservation failed although three of four shards admitted their patients")
}
