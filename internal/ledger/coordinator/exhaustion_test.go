package coordinator

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestDeniedFractionIsALowerBoundIfManyPatientsArePostponed(t *testing.T) {
	named := patient.NewSet()
	named.AddRange(0, 95)
	calls := []router.Call{{GroupID: sharding.MakeShardID(0), Result: &statev1.ShardResult{}}}
	cohort := &Cohort{PostponedCount: 200, HasAllOmissions: true, PatientsByShard: map[uint32]patient.PackedSet{0: patient.PackSet(named)}}
	exhaustion, _ := sumExhaustion(calls, cohort)
	testutil.ExpectFailure(t, exhaustion.IsComplete, "the exhaustion is {%v}, expected it to be incomplete", exhaustion)
}
