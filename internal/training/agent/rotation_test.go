package agent

import (
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
)

// The mock aggregator keeps the neighbor in the roster, as an operator that ignores a revocation would.
func TestAgentStopsMaskingWithARevokedNeighbor(t *testing.T) {
	fixture := newFixture(t, 1)
	attempt, err := fixture.waitForAttempt(fixture.newAgent("agent"))
	mustSucceed(t, err)
	_, err = attempt.Join(t.Context(), nil)
	mustSucceed(t, err)

	mustSucceed(t, fixture.deployment.AdoptManifest(identitytest.SignSuccessor(t, fixture.deployment,
		identitytest.RevokePrincipal("client/hospital-2/other"))))
	if _, err = attempt.Join(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "client/hospital-2/other is revoked") {
		t.Errorf("error is %v, expected the neighbor's revocation", err)
	}
}
