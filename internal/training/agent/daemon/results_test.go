package daemon

import (
	"math"
	"testing"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

// Each hospital evaluates 50 patients. The first speaks protocol_version 2, whose add_failed also stands for a skipped patient.
func TestFailedPatientOfTheSecondProtocolIsInNoEvaluation(t *testing.T) {
	cluster := startTestCluster(t)
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "skip", RoundCount: 1, Evaluation: &pomonav1.EvaluationSpec{}}, testTimeout, 2*testTimeout)
	var sessions []testSession
	for number, agent := range cluster.agents {
		settings := request{ProtocolVersion: min(minProtocolVersion+number, protocolVersion), TrainingSeconds: 5}
		sessions = append(sessions, agent.startSessionWith(t, "skip", settings, ""))
	}
	requestRound(sessions)
	for _, session := range sessions {
		batch := requestBatch{session: session}
		batch.addRequest(request{Operation: "add_failed", payload: appendValues(nil, session.waitForPatients())}, "")
		batch.addRequest(request{Operation: "finish"}, "")
		batch.sendRequests()
	}
	// The tolerance is 7 standard deviations of the noise.
	if patientCount := cluster.waitForRelease(t, "skip", 1).GetEvaluation().GetPatientCount(); math.Abs(patientCount-150) > 22 {
		t.Errorf("patient_count is %v, expected 150", patientCount)
	}
}
