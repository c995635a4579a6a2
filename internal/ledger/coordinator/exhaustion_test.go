package coordinator

import (
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/ledger/router"
	"github.com/pomona-consortium/pomona/internal/ledger/sharding"
	"github.com/pomona-consortium/pomona/internal/patient"
)

func TestDeniedFractionIsALowerBoundIfManyPatientsArePostponed(t *testing.T) {
	named := patient.NewSet()
	named.AddRange(0, 95)
	calls := []router.Call{{GroupID: sharding.MakeShardID(0), Result: &statev1.ShardResult{}}}
	for _, test := range []struct {
		postponedCount, heldCount uint64
		isComplete                bool
	}{{0, 0, true}, {5, 0, true}, {6, 0, false}, {200, 0, false}, {200, 200, true}} {
		cohort := &Cohort{PostponedCount: test.postponedCount, HeldCount: test.heldCount, HasAllOmissions: true}
		cohort.PatientsByShard = map[uint32]patient.PackedSet{0: patient.PackSet(named)}
		if exhaustion, _ := sumExhaustion(calls, cohort); exhaustion.IsComplete != test.isComplete {
			t.Errorf("the exhaustion for %+v is {%v}", test, exhaustion)
		}
	}
}
