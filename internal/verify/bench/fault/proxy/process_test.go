package proxy

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestMain(m *testing.M) {
	ServeIfRequested()
	os.Exit(m.Run())
}

func TestProcessAppliesEachRuleToItsOwnLinks(t *testing.T) {
	const delay = 100 * time.Millisecond
	process := NewProcess(0, func(err error) { t.Error(err) })
	fixture := newFixtureWithProxy(t, process)
	held, delayed, refused, other := fixture.openTunnel("held"), fixture.openTunnel("delayed"), fixture.openTunnel("refused"),
		fixture.openTunnel("other")
	removeHold := process.AddRule(Rule{IsHeld: true, Matches: func(sender, _ string) bool { return sender == "held" || sender == "late" }})
	fmt.Fprint(held, "held")
	process.AddRule(Rule{Matches: matchSender("delayed"), Delay: delay})
	startTime := time.Now()
	fmt.Fprint(delayed, "delayed")
	removeRefusal := process.AddRule(Rule{Matches: matchSender("refused"), IsRefused: true})
	fmt.Fprint(refused, "refused")

	expectText(t, delayed, "delayed")
	if elapsed := time.Since(startTime); elapsed < delay {
		t.Errorf("the echo took %v, expected at least %v", elapsed, delay)
	}
	if received, _ := io.ReadAll(refused); len(received) != 0 {
		t.Errorf("received %q, expected nothing", received)
	}
	fixture.expectStatus(fixture.sendConnect("refused", fixture.serverAddress), http.StatusBadGateway)
	fmt.Fprint(other, "other")
	expectText(t, other, "other")
	// A rule also applies to a source that is added after it.
	late := fixture.sendConnect("late", fixture.serverAddress)
	expectSilence(t, late)
	removeRefusal()
	fixture.openTunnel("refused")
	expectSilence(t, held)
	removeHold()
	expectText(t, held, "held")
	fixture.expectStatus(late, http.StatusOK)

	if cpuTime, err := process.GetCPUTime(); err != nil || cpuTime <= 0 {
		t.Errorf("GetCPUTime returned %v, %v; expected a positive duration", cpuTime, err)
	}
	command := process.child.Command
	process.Close()
	if state := command.ProcessState; !state.Success() {
		t.Errorf("the child has state %v after its standard input closed, expected exit status 0", state)
	}
}

func TestProcessReportsExitedChild(t *testing.T) {
	var failure error
	process := NewProcess(0, func(err error) { failure = err })
	conn := newFixtureWithProxy(t, process).openTunnel("client")
	testutil.RequireNoError(t, process.child.Command.Process.Kill())
	_, _ = io.ReadAll(conn) // It returns once the child has exited.
	if _, err := process.GetCPUTime(); err == nil {
		t.Error("GetCPUTime succeeded, expected an error")
	}
	if process.AddRule(Rule{Matches: matchSender("client"), IsHeld: true}); failure == nil {
		t.Error("AddRule reported no failure")
	}
}
