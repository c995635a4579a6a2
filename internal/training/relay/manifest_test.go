package relay

import (
	"testing"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestRelayReportsOnlyAConfirmedManifest(t *testing.T) {
	probed := &relay{manifests: identitytest.NewDeployment(t, identity.DeploymentOptions{}).ManifestStore}
	for offset, isExpected := range map[time.Duration]bool{time.Hour: true, -maxManifestConfirmationAge: false} {
		probed.manifests.ConfirmManifest(time.Now().Add(offset))
		if sequence := testutil.Must(probed.ProbeRelay(t.Context(), &pomonav1.ProbeRelayRequest{})).ManifestSequence; (sequence != nil) != isExpected {
			t.Errorf("with a confirmation at %s from now, the sequence is reported: %t, expected %t", offset, sequence != nil, isExpected)
		}
	}
}
