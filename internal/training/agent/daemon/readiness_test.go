package daemon

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster *testCluster) testStalledProgram(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "stalled", RoundCount: 1, SamplingRate: 0.5}, 2*time.Second, 5*time.Second)
	running := cluster.startSessions(t, "stalled")[1:]
	requestRound(running)
	finishEmptyRound(running)
	cluster.expectFirstAgentUncharged(t, "stalled")
}

func (cluster *testCluster) testDisconnectionWhileJoining(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "left", RoundCount: 1, SamplingRate: 0.5}, 4*time.Second, 6*time.Second)
	sessions := cluster.startSessions(t, "left")
	requestRound(sessions[:1])
	testutil.WaitUntil(t, "an attempt is open", func() bool {
		return len(testutil.Must(cluster.operator.ListAttempts(t.Context(), &pomonav1.ListAttemptsRequest{Study: "left"})).GetAttempts()) > 0
	})
	// Nothing shows that the join has arrived. The assertion must hold whether or not it has.
	time.Sleep(500 * time.Millisecond)
	// The agent closes its end once it has ended the session.
	testutil.RequireNoError(t, sessions[0].Conn.(*net.UnixConn).CloseWrite())
	testutil.Must(io.ReadAll(sessions[0]))
	requestRound(sessions[1:])
	finishEmptyRound(sessions[1:])
	cluster.expectFirstAgentUncharged(t, "left")
}

func (cluster *testCluster) expectFirstAgentUncharged(t *testing.T, study string) {
	outcome := cluster.waitForRelease(t, study, 1)
	usedCount := testutil.Must(cluster.agents[0].approvals.FindApproval(study)).UsedRoundCount
	if outcome.GetChargedCount() != 3*patientsPerHospital || usedCount != 0 {
		t.Errorf("outcome is %v with %d used rounds, expected no charge and no round for the first agent", outcome, usedCount)
	}
}

func (cluster *testCluster) testRoundLimitBeforeNextSlot(t *testing.T) {
	spec := &pomonav1.StudySpec{Name: "daily", RoundCount: 2, Period: durationpb.New(24 * time.Hour)}
	hash := cluster.createStudy(t, spec, testTimeout, 2*testTimeout)
	testutil.Must(cluster.agents[0].approvals.ApproveStudy("daily", hash, 1))
	sessions := cluster.startSessions(t, "daily")
	requestRound(sessions)
	finishEmptyRound(sessions)
	sessions[0].expectEnd("round_limit")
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
