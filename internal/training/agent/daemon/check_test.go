package daemon

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestCheckSetup(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t)
	agent := cluster.agents[0]
	// waitForFindings matches the findings that are not ok. It polls, because the ledger caches its readiness.
	waitForFindings := func(expectedPattern string) {
		t.Helper()
		testutil.WaitUntil(t, "the findings match "+expectedPattern, func() bool {
			var lines []string
			for _, finding := range CheckSetup(t.Context(), agent.config.Path) {
				if finding.Severity != SeverityOK {
					lines = append(lines, fmt.Sprintf("%s %s: %s", finding.Severity, finding.Subject, finding.Detail))
				}
			}
			return regexp.MustCompile("^" + expectedPattern + "$").MatchString(strings.Join(lines, "\n"))
		})
	}
	waitForFindings("warning approvals: .*")

	hash := cluster.createStudy(t, &pomonav1.StudySpec{Name: "first", RoundCount: 5}, time.Second, testTimeout)
	waitForFindings("failed study first: .*no program trains it")
	session := agent.startSession(t, "first", "")
	waitForFindings("")
	testutil.RequireNoError(t, session.Close())
	waitForFindings("failed study first: .*no program trains it")
	testutil.Must(agent.approvals.ApproveStudy("first", hash, 1))
	testutil.RequireNoError(t, agent.approvals.UseRound("first", hash, 2))
	waitForFindings("failed study first: 1 of 1 approved rounds used.*")
	cluster.createStudy(t, &pomonav1.StudySpec{Name: "second", RoundCount: 5}, time.Second, testTimeout)
	agent.startSession(t, "second", "")
	waitForFindings("warning study first: 1 of 1 approved rounds used.*")

	testutil.Must(agent.approvals.RevokeStudy("first"))
	request := &pomonav1.SetStudyStateRequest{Study: "second", State: pomonav1.StudyState_STUDY_STATE_PAUSED}
	testutil.Must(cluster.operator.SetStudyState(t.Context(), request))
	waitForFindings("failed study second: .*the study is paused.*")
	request = &pomonav1.SetStudyStateRequest{Study: "second", State: pomonav1.StudyState_STUDY_STATE_RUNNING}
	testutil.Must(cluster.operator.SetStudyState(t.Context(), request))

	for _, trustee := range cluster.Trustees {
		testutil.RequireNoError(t, trustee.Kill())
	}
	waitForFindings(`failed cluster: fewer than the required 3 trustees .* trustee-3\)`)
}

func TestCheckDaemon(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "d", "s")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if finding, _ := checkSocket(ctx, path, identity.Principal{}, checkTimeout); finding.Severity != SeverityFailed {
		t.Errorf("without a socket: finding is %+v, expected a failure", finding)
	}
	defer testutil.Must(net.Listen("unix", path)).Close()
	if finding, _ := checkSocket(t.Context(), path, identity.Principal{}, checkTimeout); !strings.HasPrefix(finding.Detail, "does not answer") {
		t.Errorf("with a listener that never accepts: finding is %+v, expected \"does not answer\"", finding)
	}
}

func TestCheckFailsForADaemonWithAnEarlierName(t *testing.T) {
	t.Parallel()
	loaded := startTestCluster(t).agents[0].config
	renamed := loaded.Identity.GetPrincipal()
	renamed.Name += "-2"
	finding, _ := checkSocket(t.Context(), loaded.Agent.SocketPath, renamed, checkTimeout)
	if finding.Severity != SeverityFailed || !strings.HasPrefix(finding.Detail, "runs as") {
		t.Errorf("finding is %+v, expected a failure that names the daemon's principal", finding)
	}
}

func TestCheckClockFailsBeyondOneEpoch(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Now()
	for offset, expected := range map[time.Duration]Severity{
		-2 * day: SeverityFailed, -day: SeverityOK, day: SeverityOK, 2 * day: SeverityFailed,
	} {
		if finding := checkClock(now.Add(offset), now); finding.Severity != expected {
			t.Errorf("offset %v: finding is %+v, expected severity %q", offset, finding, expected)
		}
	}
}

func TestCheckDataDirectoryFailsIfNoFileCanBeCreated(t *testing.T) {
	if finding := checkDataDirectory(filepath.Join(t.TempDir(), "missing")); finding.Severity != SeverityFailed {
		t.Errorf("finding is %+v, expected a failure", finding)
	}
}
