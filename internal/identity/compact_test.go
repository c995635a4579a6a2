package identity_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestChainOfManyRevocationsFitsAManifestFile(t *testing.T) {
	t.Parallel()
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	addManifest := func(change func(*identity.Draft)) *identity.Manifest {
		testutil.RequireNoError(t, deployment.AdoptManifest(identitytest.SignSuccessor(t, deployment, change)))
		return deployment.GetManifest()
	}
	for index := range 480 {
		revocation := identity.Revocation{Principal: fmt.Sprintf("researcher/%s-%d", strings.Repeat("r", 40), index), Key: identity.SigningPublicKey{1}}
		manifest := addManifest(func(draft *identity.Draft) { draft.AddRevocation(revocation) })
		if index == 2 && bytes.Contains(manifest.EncodeJSON(), []byte("inherited")) {
			t.Fatal("a short chain has the compact format, which earlier releases refuse")
		}
	}
	// The second of these manifests shares only a part of its predecessor's revocations.
	addManifest(identitytest.RevokePrincipal("researcher/ada"))
	addManifest(func(draft *identity.Draft) { draft.Revocations[100].Principal = "researcher/bob" })
	last := addManifest(identitytest.RevokePrincipal("researcher/eve"))

	encoded := last.EncodeJSON()
	parsed, err := identity.ParseManifest(encoded)
	testutil.RequireNoError(t, err)
	isCompact := bytes.Contains(encoded, []byte("inherited"))
	if !isCompact || parsed.GetDigest() != last.GetDigest() || !bytes.Equal(parsed.EncodeJSON(), encoded) {
		t.Errorf("isCompact is %t and the digest is %s, expected true, %s and the same file",
			isCompact, parsed.GetDigest(), last.GetDigest())
	}
}
