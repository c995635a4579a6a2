package daemon

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/client"
	"github.com/pomona-consortium/pomona/internal/training/account"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func (cluster *testCluster) testStalledProgram(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "stalled", RoundCount: 1, SamplingRate: 0.5}, 2*time.Second, 5*time.Second)
	running := cluster.startShortSessions(t, "stalled", false)[1:]
	requestRound(running)
	finishEmptyRound(running)
	cluster.expectFirstAgentUncharged(t, "stalled")
}

func (cluster *testCluster) testDisconnectionWhileJoining(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "left", RoundCount: 1, SamplingRate: 0.5}, 8*time.Second, 20*time.Second)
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
	// With the default start_time, no attempt opens in the last tenth of a day.
	spec := &pomonav1.StudySpec{Name: "daily", RoundCount: 2, Period: durationpb.New(24 * time.Hour), StartTime: timestamppb.Now()}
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
		patients := sessions[0].waitForPatients()
		sessions[0].addClippedSum(patients[:1], 0, "")
		sessions[0].sendRequest(request{Operation: "add_failed", payload: appendValues(nil, patients[1:])}, "")
		sessions[0].sendRequest(request{Operation: "finish"}, "")
		finishEmptyRound(sessions[1:])
	}
	requestRound(sessions[:1])
	if header, _ := sessions[0].readResponse(); !strings.Contains(fmt.Sprint(header["message"]), client.ErrTrainerFailing.Error()) {
		t.Errorf("response after 3 rounds with one gradient is %v, expected %v", header, client.ErrTrainerFailing)
	}
}

// The first program stays in round 1 until round 2 is released, and then must not get that expired round.
func (cluster *testCluster) testLateProgram(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "late", RoundCount: 3, SamplingRate: 0.5}, 2*time.Second, 5*time.Second)
	sessions := cluster.startShortSessions(t, "late", true)
	requestRound(sessions)
	sessions[0].waitForPatients()
	finishEmptyRound(sessions[1:])
	requestRound(sessions[1:])
	finishEmptyRound(sessions[1:])
	if outcome := cluster.waitForRelease(t, "late", 2); outcome.GetChargedCount() != hospitalCount*patientsPerHospital {
		t.Errorf("outcome of round 2 is %v, expected the late program's agent among the survivors", outcome)
	}
	if header, _ := sessions[0].sendRequest(request{Operation: "next"}, ""); header["round"] == 2.0 {
		t.Errorf("response is %v, expected round 3 or the end", header)
	}
}

func (cluster *testCluster) testShutdownWithLockedAccount(t *testing.T) {
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "locked", RoundCount: 1}, testTimeout, 2*testTimeout)
	agent := cluster.agents[0]
	directory := testutil.Must(client.LoadConfig(agent.config.Path)).AccountDirectory
	lock := flock.New(testutil.Must(filepath.Glob(filepath.Join(directory, "*.lock")))[0])
	for _, sent := range []request{{Operation: "next"}, {Operation: "resolve", payload: fmt.Appendf(nil, "%x\n", agent.tokens[0][:])}} {
		var session testSession
		if sent.Operation == "next" {
			session = agent.startSession(t, "locked", "")
		} else {
			session = agent.connect(t)
			session.sendRequest(request{Operation: "open", ProtocolVersion: protocolVersion, Study: "locked"}, "")
		}
		testutil.RequireNoError(t, lock.Lock())
		testutil.RequireNoError(t, writeFrame(session, sent, sent.payload))
		stacks := make([]byte, 16<<20)
		testutil.WaitUntil(t, "the agent waits for the lock", func() bool {
			return strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "acquireFileLock")
		})
		startTime := time.Now()
		agent.stop()
		// The lock's timeout is 20 s.
		if elapsed := time.Since(startTime); elapsed > 15*time.Second {
			t.Errorf("%s: the shutdown took %v, expected about %v", sent.Operation, elapsed, shutdownTimeout)
		}
		testutil.RequireNoError(t, lock.Unlock())
		agent.start(t)
	}
}

func TestLockedAccountIsUnavailable(t *testing.T) {
	header := newErrorResponse(fmt.Errorf("open account: %w", account.ErrLocked)).header.(map[string]string)
	if header["error"] != "unavailable" {
		t.Errorf("response is %v, expected the code unavailable, which a program retries", header)
	}
}
