package backup

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/ops/config"
)

func TestRestoreAdoptsThePublishedManifestOrFails(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	first := deployment.GetManifest()
	second := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/ada"))
	rival := identitytest.SignSuccessor(t, deployment, identitytest.RevokePrincipal("researcher/bob"))
	firstDigest, secondDigest := first.GetDigest(), second.GetDigest()
	digests := [][]byte{firstDigest[:], secondDigest[:]}
	for name, test := range map[string]struct {
		configured, expected   *identity.Manifest
		indexFile, storedFile  []byte
		digests                [][]byte
		ignoresMissingManifest bool
		expectedError          string
	}{
		"only the digest":            {configured: first, digests: digests, expectedError: "records manifest 2"},
		"digest and configured file": {configured: second, digests: digests, expected: second},
		"failed publication":         {configured: first, digests: digests, ignoresMissingManifest: true, expected: first},
		"pin abandoned before":       {configured: first, indexFile: rival.EncodeGzip(), storedFile: second.EncodeGzip(), digests: digests, expected: second},
		"pin abandoned afterwards":   {configured: second, indexFile: rival.EncodeGzip(), expected: second},
		"rival of the digest":        {configured: rival, indexFile: second.EncodeGzip(), digests: digests, expectedError: "diverge"},
		"rival of the stored file":   {configured: rival, storedFile: second.EncodeGzip(), digests: digests, expectedError: "diverge"},
	} {
		configuration := &config.Config{Identity: identity.NewIdentity(identity.NewManifestStore(test.configured), nil)}
		configuration.ManifestPath = filepath.Join(t.TempDir(), "manifest.json")
		err := adoptRecordedManifests(
			configuration, &statev1.BackupIndex{Manifest: test.indexFile}, test.storedFile, test.digests, test.ignoresMissingManifest)
		if test.expected == nil {
			if !strings.Contains(fmt.Sprint(err), test.expectedError) {
				t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
			}
		} else if actual := configuration.Identity.GetManifest().GetDigest(); err != nil || actual != test.expected.GetDigest() {
			t.Errorf("%s: the digest is %s with error %v, expected %s", name, actual, err, test.expected.GetDigest())
		}
	}
}
