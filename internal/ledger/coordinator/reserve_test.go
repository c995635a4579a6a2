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

func TestReservationOmitsOneOverloadedShard(t *testing.T) {
	collectWithRefusals := func(reason pomonav1.ErrorReason, refusalCount int) (answerCount int, err error) {
		named, calls := patient.NewSet(), make([]router.Call, 4)
		for shard := range uint32(len(calls)) {
			named.Add(patient.MakeIndex(shard, 0))
			calls[shard] = router.Call{GroupID: sharding.MakeShardID(shard), Result: &statev1.ShardResult{}}
		}
		for index := range refusalCount {
			calls[index].Err = apierror.New(reason, "the shard refuses the command")
		}
		answers, err := collectAnswers(calls, &Cohort{PatientsByShard: maps.Collect(patient.PackSet(named).SplitByShard())})
		return len(answers), err
	}
	for _, reason := range []pomonav1.ErrorReason{apierror.Unavailable, apierror.Overloaded} {
		if answerCount, err := collectWithRefusals(reason, 1); answerCount != 3 || err != nil {
			t.Errorf("one refusal with %v left %d answers and the error %v, expected 3 and none", reason, answerCount, err)
		}
		if _, err := collectWithRefusals(reason, 3); apierror.GetReason(err) != reason {
			t.Errorf("error after three refusals is %v, expected reason %v", err, reason)
		}
	}
}
