package daemon

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster *testCluster) testStalledProgram(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "stalled", RoundCount: 1, SamplingRate: 0.5}, 2*time.Second, 5*time.Second)
	running := cluster.startSessions(t, "stalled")[1:]
	requestRound(running)
	finishEmptyRound(running)
	outcome := cluster.waitForRelease(t, "stalled", 1)
	usedCount := testutil.Must(cluster.agents[0].approvals.FindApproval("stalled")).UsedRoundCount
	if outcome.GetChargedCount() != 3*patientsPerHospital || usedCount != 0 {
		t.Errorf("outcome is %v with %d used rounds, expected neither for the program that did not ask", outcome, usedCount)
	}
}

func (cluster *testCluster) testRestartWhileJoining(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "restart", RoundCount: 1, SamplingRate: 0.5}, 20*time.Second, 30*time.Second)
	agent := cluster.agents[0]
	first := agent.startSession(t, "restart", "")
	requestRound([]testSession{first})
	// Nothing shows that the join is pending. The assertion holds whether or not it is.
	time.Sleep(500 * time.Millisecond)
	if usedCount := testutil.Must(agent.approvals.FindApproval("restart")).UsedRoundCount; usedCount != 0 {
		t.Errorf("used_round_count is %d before the roster is known, expected 0", usedCount)
	}
	// The agent closes its end once it has ended the session.
	testutil.RequireNoError(t, first.Conn.(*net.UnixConn).CloseWrite())
	testutil.Must(io.ReadAll(first))
	sessions := cluster.startSessions(t, "restart")
	requestRound(sessions)
	for index, session := range sessions {
		if header, _ := session.readResponse(); header["round"] != 1.0 {
			t.Errorf("response of agent %d is %v, expected round 1", index, header)
		}
	}
}

func (cluster *testCluster) testFailingProgram(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "failing", RoundCount: 4}, testTimeout, 2*testTimeout)
	sessions := cluster.startSessions(t, "failing")
	for range 3 {
		requestRound(sessions)
		finishEmptyRound(sessions)
	}
	requestRound(sessions[:1])
	if header, _ := sessions[0].readResponse(); !strings.Contains(fmt.Sprint(header["message"]), client.ErrTrainerFailing.Error()) {
		t.Errorf("response after 3 rounds without a gradient is %v, expected %v", header, client.ErrTrainerFailing)
	}
}
