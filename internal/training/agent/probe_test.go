package agent

import (
	"net/http"
	"testing"

	"github.com/pomona-consortium/pomona/api/pomona/v1/pomonav1connect"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
)

func TestAgentProbesTheAggregatorsOfAnAnnouncement(t *testing.T) {
	fixture, probes := newFixture(t, 1), make(chan struct{}, 2)
	address := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, fixture.deployment, "aggregator/idle"),
		Handler:     http.HandlerFunc(func(http.ResponseWriter, *http.Request) { probes <- struct{}{} }),
		Permissions: transport.Permissions{pomonav1connect.AggregatorServiceAwaitAttemptProcedure: {identity.RoleClient}},
	}).GetAddress()
	fixture.announcement.ProbeAddresses = []string{address, address}
	_, err := fixture.joinAttempt(fixture.newAgent("first"), 1)
	mustSucceed(t, err)
	if <-probes; len(probes) > 0 {
		t.Error("the aggregator was probed twice within aggregatorProbeInterval")
	}
}
