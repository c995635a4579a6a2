package daemon

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

// The subtests mostly wait for deadlines, so they run at once, each in a study of its own.
func TestTiming(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	runParallelSubtests(t, map[string]func(*testing.T){
		"sampling coins":             cluster.testSamplingCoins,
		"unfinished patients":        cluster.testUnfinishedPatients,
		"skipped unsampled patients": cluster.testDisconnectionWithSecretSample,
		"stalled program":            cluster.testStalledProgram,
		"failing program":            cluster.testFailingProgram,
		"late program":               cluster.testLateProgram,
	})
}

// startShortSessions declares shortTrainingSeconds. With skipUnsampled, the sessions get only the sampled patients.
func (cluster *testCluster) startShortSessions(t *testing.T, study string, skipUnsampled bool) (sessions []testSession) {
	for _, agent := range cluster.agents {
		settings := request{ProtocolVersion: protocolVersion, TrainingSeconds: shortTrainingSeconds, SkipUnsampled: skipUnsampled}
		sessions = append(sessions, agent.startSessionWith(t, study, settings, ""))
	}
	return sessions
}

func (cluster *testCluster) testSamplingCoins(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "coins", RoundCount: 1, SamplingRate: 0.5}, testTimeout, 2*testTimeout)
	sessions, totalCount := cluster.startSessions(t, "coins"), 0.0
	requestRound(sessions)
	for number, session := range sessions {
		patients, coins := session.waitForCoins()
		if len(patients) != patientsPerHospital || len(coins) != patientsPerHospital {
			t.Fatalf("the round has %d patients and %d coins, expected %d of each", len(patients), len(coins), patientsPerHospital)
		}
		sampledCount := float64(strings.Count(fmt.Sprint(coins), "true"))
		if totalCount += sampledCount; number > 0 {
			session.addClippedSum(patients, sampledCount+1, "norm exceeds")
			session.addClippedSum(patients, sampledCount, "")
		} else {
			gradient := appendValues(nil, append([]float32{5}, make([]float32, parameterCount-1)...))
			for _, patient := range patients {
				session.sendRequest(request{Operation: "add_gradient", Patient: patient, payload: gradient}, "")
			}
		}
		session.sendRequest(request{Operation: "finish"}, "")
	}
	cluster.waitForRelease(t, "coins", 1)
	weight := testutil.Must(cluster.operator.FetchModel(t.Context(), "coins", 1)).GetWeights()[0]
	// The tolerances are 8 standard deviations, of the noise and of the sample's size.
	if sum := -float64(weight) * hospitalCount * patientsPerHospital; math.Abs(sum-totalCount) > 7 || math.Abs(totalCount-200) > 80 {
		t.Errorf("the sum is %v with %v sampled patients, expected both to be equal and about 200", sum, totalCount)
	}
}

// The first program leaves two patients unfinished, and the second one, after which it asks for no other round.
func (cluster *testCluster) testUnfinishedPatients(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "unfinished", RoundCount: 2}, 2*time.Second, 5*time.Second)
	sessions := cluster.startShortSessions(t, "unfinished", false)
	requestRound(sessions)
	for number, session := range sessions {
		session.addClippedSum(session.waitForPatients()[max(2-number, 0):], 0, "")
		session.sendRequest(request{Operation: "finish"}, "")
	}
	header, _ := sessions[0].sendRequest(request{Operation: "next", ReportMisses: true}, "")
	if message := fmt.Sprint(header["missed"]); !strings.Contains(message, "finished 98 of 100 patients in its training time of 1.5s") {
		t.Errorf("response is %v, expected a miss that says how slow the program was", header)
	}
	if outcome := cluster.waitForRelease(t, "unfinished", 1); outcome.GetChargedCount() != 3*patientsPerHospital {
		t.Errorf("outcome is %v, expected no charge only at the hospital with two unfinished patients", outcome)
	}
	requestRound(sessions[2:])
	testutil.WaitUntil(t, "the second agent joins round 2 by itself", func() bool {
		return testutil.Must(cluster.agents[1].approvals.FindApproval("unfinished")).LastRound == 2
	})
}

func (cluster *testCluster) testDisconnectionWithSecretSample(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "sampled", RoundCount: 1, SamplingRate: 0.5}, 3*time.Second, 6*time.Second)
	sessions := cluster.startShortSessions(t, "sampled", true)
	requestRound(sessions)
	patients, coins := sessions[0].waitForCoins()
	if len(patients) < 15 || len(patients) > 85 || slices.Contains(coins, false) {
		t.Fatalf("the round has %d patients with the coins %v, expected about 50 sampled ones", len(patients), coins)
	}
	sessions[0].addClippedSum(patients[:1], 0, "")
	testutil.RequireNoError(t, sessions[0].Close())
	latePatients := sessions[1].waitForPatients()
	finishEmptyRound(sessions[2:])
	if outcome := cluster.waitForRelease(t, "sampled", 1); outcome.GetSurvivorCount() != hospitalCount {
		t.Errorf("outcome is %v, expected uploads for the closed session and the late one too", outcome)
	}
	if header := sessions[1].addClippedSum(latePatients, 0, ""); header["is_expired"] != true {
		t.Errorf("response to a late sum is %v, expected is_expired", header)
	}
}
