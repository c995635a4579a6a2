package aggregator

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/study/evaluation"
)

// removePatients makes clients name nobody.
func removePatients(clients []*testClient) {
	for _, client := range clients {
		client.patients, client.hasNoEvaluationPatient = nil, true
	}
}

func TestClientsWithoutPatientsDoNotCountAsHospitals(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", nil)

	study := cluster.createStudy(t, "roster", []int{0, 0, 1, 2, 3}, smallParameterCount, nil)
	removePatients(study.clients[3:])
	announced := study.waitForAttempt(nil)
	_, err := study.tryJoins(announced, study.clients)
	checkError(t, err, apierror.Stale, reasonTooFewHospitals)
	study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	study.waitForSpend("shared", 0)

	study = cluster.createStudy(t, "survivors", []int{0, 1, 2, 3, 4}, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.MaxDropout, spec.JoinTimeout, spec.UploadTimeout = new(0.5), durationpb.New(5*time.Second), durationpb.New(6*time.Second)
	})
	removePatients(study.clients[3:])
	announced = study.waitForAttempt(nil)
	study.uploadVectors(study.joinClients(announced, study.clients)[1:])
	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	if outcome.GetReason() != reasonTooManyDropouts {
		t.Errorf("outcome is %v, expected reason %q", outcome, reasonTooManyDropouts)
	}
	study.waitForSpend("own-1", 0)
}

func TestEvaluationRoundOfTooFewHospitalsIsSkipped(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.startAggregator(t, "only", func(started *aggregator) { started.evaluationSkipDelay = 0 })
	study := cluster.createStudy(t, "skipped", threeHospitals, smallParameterCount, func(spec *pomonav1.StudySpec) {
		spec.RoundCount, spec.Evaluation = 3, &pomonav1.EvaluationSpec{Interval: 2}
	})
	announced, firstSurvivors := study.runAttempt(nil)
	costUnits := study.waitForRelease(firstSurvivors)

	patients := study.clients[2].patients
	removePatients(study.clients[2:])
	for range maxEvaluationRefusalCount {
		announced = study.waitForAttempt(announced.GetAttempt())
		_, err := study.tryJoins(announced, study.clients)
		checkError(t, err, apierror.Stale, reasonTooFewHospitals)
	}
	outcome := study.waitForOutcome(announced.GetAttempt(), pomonav1.OutcomeState_OUTCOME_STATE_ABORTED)
	if outcome.GetReason() != evaluation.SkipReason || outcome.GetAttempt().GetRound() != 2 {
		t.Fatalf("outcome is %v, expected round 2 to be skipped", outcome)
	}

	study.clients[2].patients = patients
	_, thirdSurvivors := study.runAttempt(announced.GetAttempt())
	study.waitForSpend("shared", costUnits+study.waitForRelease(thirdSurvivors))
	study.checkWeights(firstSurvivors, thirdSurvivors)
}
