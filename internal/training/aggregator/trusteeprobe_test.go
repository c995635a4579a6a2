package aggregator

import (
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
)

func TestStudyThatTrusteesRefuseAdmitsNoClient(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	trustees := cluster.startWithFaultyTrustees(t)
	trustees[0].fault.Store(int32(faultStudyRefused))
	trustees[1].fault.Store(int32(faultStudyRefused))
	study := cluster.createStudy(t, "later", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) { spec.Description = "A purpose" })
	announced := study.waitForAttempt(nil)
	_, err := study.tryJoins(announced, study.clients)
	checkError(t, err, apierror.Stale, reasonTrusteesRefuseStudy)
	if outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED); outcome.GetAdmittedCount() > 0 {
		t.Errorf("outcome is %v, expected no reservation", outcome)
	}

	trustees[1].fault.Store(int32(noFault))
	_, joined := study.runAttempt(announced.GetAttempt())
	study.waitForRelease(joined)
}
