package approval

import (
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func TestNamesWithPeriodsHaveDistinctMarkers(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	buildPath := func(agent, study string) string {
		loaded := &config.Config{Identity: identitytest.IssueIdentity(t, deployment, "client/hospital-0/"+agent)}
		loaded.Agent = &config.Agent{}
		return buildMarkerPath(listMarkerPrefixes(loaded)[0], study)
	}
	if path := buildPath("icu", "adult.sepsis"); path == buildPath("icu.adult", "sepsis") {
		t.Errorf("two agents have the marker %s, expected one each", path)
	}
}
